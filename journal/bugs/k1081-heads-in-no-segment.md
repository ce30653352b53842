# K1081 and K1082: proven heads that are in no segment

**K1082 is fixed, and K1081 in part.** Both came with [segments](../copies-in-bulk.md), and were in no release. A second reader found them in the code.

**Problem.** A relay asks the homes only for segments. So a proven head that is in none, and that no relay has, stayed at three auditors for good, while every relay was ready.

| How a head got there | Now |
|---|---|
| K1082: it came before the upgrade. Relays of format 3 have no proven heads, and a shard's relays may all lose their disks. | An upgraded home notes the time, and gives relays its earlier heads one by one. A home's new disk does not, but the other homes do. |
| K1081: a cut-off home stored it, and meant it for relays by itself, but reached none. The next offer gained nothing, so it made no segment. | A home notes such a head as due for a segment when it fails to make the copies. |

**What is left.** That note comes after the attempt, and is not synced. If the home crashes first, the head's later receipt still makes no segment.
The head is then lost if all three homes lose their disks, as in [K174](k174-three-homes-lost.md).
A note with the first write would close this. But relays would then get each head twice whenever they make up for an auditor, which is when they [fill up](k197-full-relay-goes-on-pulling.md).

**Test.** `TestAHeadThatAHomeKeptAloneBeforeItCrashedReachesItsRelays` (home) is expected to fail.
