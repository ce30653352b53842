# Who checks a signature

## Problem

Package `head` checked Ed25519 signatures with curve arithmetic of our own: a signed comb, and a batch that
shared one inversion. It decided whether a log is accused, and every program that imported the client ran it.
It was tested against the standard library, but nobody else had ever read it.

## Options

`Logs.Open` of one head on one core of a busy AMD EPYC, five runs in turn
(`go test ./internal/machine/quickverify -bench Open -cpu 1`, and the same from the commit before):

| | median µs | range |
|---|---|---|
| our comb, without its batch | 19 | 12 to 20 |
| curve25519-voi, expanded key, the standard library's rule | 34 | 30 to 49 |
| `crypto/ed25519` | 83 | 59 to 91 |

So the removal by itself costs 15 µs a check at a node, and 64 µs in a client, which makes a handful an hour.
The batch went with the comb, since it shared only the comb's inversion. We did not time it again.

Does the library pay end to end? Three relays and three auditors ran as processes with `GOMAXPROCS=1`. One relay
was handed 20,000 distinct old heads, 4,000 a second, four to a hand-in. CPU time for each head, start-up included,
five runs in turn on the same busy machine:

| | the relay, µs | all six nodes, µs |
|---|---|---|
| `crypto/ed25519` | 264 (256 to 270) | 1,047 (1,012 to 1,065) |
| curve25519-voi | 243 (225 to 271) | 879 (811 to 948) |

The network saves a sixth, as several nodes check each head. The relay's own gain is within the noise.

## Decision

Public packages use the standard library. The daemon gives its logs the library's verifier, and `evidence.New`
checks both signatures again with the standard library. A fault in the library could thus let a bad head travel,
but never accuse a log. The differential tests cover points of small order in the key and in R, other encodings of R
and s, and every flipped bit.

Batch verifiers were not tried: they accept signatures that the standard library refuses.

Without a curve library, `head` refuses keys of small order by their y, and no longer notices a key that is off
the curve. Nothing verifies under such a key.
