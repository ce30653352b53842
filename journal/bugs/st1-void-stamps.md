# ST1: a proof at relays ended with its auditor's key

**Found by** reading, and shown in the simulation and on real processes.

A node takes a proof from a relay only with a listed auditor's stamp. Digests leave stamps out, so a relay never fetches a fresh one. Once the auditor
is removed, or its `old_key` is, the relay's copy counts as unproven, and travels at 100 a second.

That matters when all of a shard's auditors then lose their disks, which for a sole auditor is one disk. The head returns, and a rival of its size still proves a fork.
But it was `unresolved` until the log served its hashes again.

**Fix.** The head still counts as unproven, but an auditor keeps each relay's proof beside it (`home/hearsay.go`). The mirror takes what hangs from its own branch, which needs nobody's word. The head then gets a new proof and stamp.

**Cost.** Up to one stored proof for each relay and such head, until the next pass after the head is proven. These heads still come at 100 a second.

**Test.** `TestAProofAtRelaysOutlivesTheKeysAndDisksOfItsHomes` (sim).

| Option, none built | Against it |
|---|---|
| The directory remembers auditors' former keys | A stolen one and a lying relay could pass a withheld fork off as proven. |
| Auditors push fresh stamps | A relay that is away misses them. |
| A void stamp changes a record's digest, so the relay pulls it again | It looks right. The sums must be read anew for each such edition, and the relay must be unready meanwhile. |
