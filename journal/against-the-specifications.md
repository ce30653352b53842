# Notes and the witness, against the specifications

A reading of signed-note, tlog-checkpoint, tlog-cosignature and tlog-witness, each at v1.1.0. [The departures that stay](../docs/witness.md#departures-from-the-specifications) are in the docs.

| On real processes | At 748c75c5 | Now |
|---|---|---|
| A hand-in with 5 or 16 signatures of listed keys | 422, `malformed` | `durable` |
| A witness call with 16 | 400 | 200 |
| A proof line with spare base64 bits, or with CR | 200 | 400 |

## Sixteen signatures

The limit of four bounded the checks that one head could buy.

| Option | Result |
|---|---|
| Raise it to 16 | Rejected on paper. An idle CT log signs one tree with many timestamps, and each ECDSA signature has a twin. So anybody could collect 16 valid lines of one key, and buy 16 checks for nothing. |
| Check one line for each key, and pass over the rest | Rejected on paper. signed-note wants every line of a known key checked, and a junk line in front would hide a true one. |
| **Bound the lines that repeat a key, at three** | Kept. A log with one key costs at most four checks, as before, and any log at most three more than it has keys. Checking ends at the first bad line, so 16 made-up ones buy one check. tlog-checkpoint allows no repeat at all, so no valid checkpoint is refused. |

The canonical form still keeps four lines. With more, released clients would refuse the pollen and the evidence of such a log, and every other node would pay for the checks again.
So a fifth signature is still [lost](bugs/a6-shadow-at-auditors.md). `Join` had relied on the refusal of a fifth line. It now checks that it drops none of its own.

## Passed heads

Cosigning [a passed head with an earlier time](bugs/k361-witness-calls-stop-pollen.md) does not agree with tlog-cosignature, in two ways. Its time is not when it was made, and it is made after one on a larger tree, which the specification forbids outright.
What a verifier can see does agree: all heads are on one branch, and in the order of their times the sizes never shrink.

It stays, because both ways out are worse. With none, a log whose `url` lags behind its witness calls has no pollen. With witnessed heads as pollen, anybody can have a tag cosigned and handed to all clients.
A separate key for the pollen would conform, and needs a change in every client.

The reading also found that the answer for an irregular head was signed again with the present time, after the turn had ended. It could so be later than a cosignature on a larger head. It now keeps the round's time.

**Tests.** `TestANoteMayHaveSixteenSignaturesOfListedKeys`, `TestMadeUpLinesBuyOneSignatureCheck`, `TestTheCosignatureForAnIrregularHeadsLogKeepsItsTime` (head),
`TestBothClientsKeepTheSameFourOfSixteenSignatures` (test/clients), and `FuzzParseRequest` (witness), which now spells each request again and compares.
