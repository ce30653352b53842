# One head, one spelling

## Problem

Budgets count distinct heads, and the bytes of a head travel from client to client by way of
pollen. Any freedom in the bytes is a way to inflate a count or to mark a client. The 54 real
heads in the tests show how much freedom is normal: 26 carry more than one signature line (up
to 9), and 14 of the 29 ECDSA signatures have the high `s`.

## Decisions

**Identity is the origin and the signed message.** The checkpoint's text would not do for CT
heads, whose timestamp is signed but stands in the signature line: a log could tag by timestamp
without ever making a new head.

**ECDSA is rewritten to the low `s`.** Refusing the high one would refuse 14 real heads. Keeping
it as it came leaves a bit in each head that anyone can set without the key. Rewriting has a
price: the canonical bytes can differ from what the log served.

**One bad line under the log's key refuses the copy**, as the signed-note specification advises.
That means checking every such line, so there may be at most four distinct ones. Lines under
other names are not even decoded.

**Ed25519 uses curve25519-voi with the standard library's rule.** Medians of six runs of
`go test ./head -bench Open -cpu 1`, on an otherwise idle AMD EPYC:

| | µs |
|---|---|
| `crypto/ed25519.Verify` alone | 70 |
| all of `Open`: Ed25519 | 37 |
| RSA 2048 | 38 |
| ECDSA P-256, CT or note | 87, 89 |

The library's ZIP-215 rule was tried against a test that adds a point of small order to `R`. It
failed: it accepts signatures that the standard library rejects, so a log could have signed a fork
that only we believe. ECDSA remains 2.4 times as dear as Ed25519, and nothing was done about it.

**The parser is our own**, about 130 lines. The traps reported for the usual ones (size `042`, short
roots, a panic on short CT signatures, a good line followed by a bad one) are all cases in the
tests, and the fuzzer holds whatever we accept to `x/mod/sumdb/note`.

**Splitting a hand-in resynchronises only inside junk.** A stray line should not spoil the head
after it, so `Split` cuts where three lines look like a checkpoint's start. Doing that everywhere
was tried and fails `TestSplit`: a log could put such lines among its signed extensions, and its
victim's head would be cut in two at every relay.

## What went wrong

- The first `IsSTH` asked whether a file was valid JSON. A CT head with a stray comma was then
  refused for lacking "a blank line and a signature line". Running the commands on damaged copies
  of real files showed it. It now looks at the first character.
- Three fuzz targets passed after 3 to 6 executions in 10 s. With `-fuzzminimizetime 1x` they made
  42,000 to 323,000: the time had gone into minimising. Read the count, not the verdict.

## Left open

A CT log with a note key as well has two identities for one checkpoint, with and without its
RFC 6962 line. Merging them would lose the timestamp from the identity.

Later changes: [which spellings pass](odd-heads.md), and [who checks a signature](head-verifier.md).
