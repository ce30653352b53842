# ST1: a proof at relays ends with its auditor's key

**Open.** `TestAProofAtRelaysOutlivesTheKeysAndDisksOfItsHomes` shows it.

A node takes a proof from a relay only with a listed auditor's stamp. Digests leave stamps out, so a relay never fetches a fresh one. Once the auditor
is removed, or its `old_key` is, the relay's copy counts as unproven, and travels at 100 a second.

That matters when all of a shard's auditors then lose their disks, which for a sole auditor is one disk. The head returns, and a rival of its size still proves a fork.
But it is `unresolved` until the log serves its hashes again.

| Option, none built | Against it |
|---|---|
| The directory remembers auditors' former keys | A stolen one and a lying relay could pass a withheld fork off as proven. |
| Auditors push fresh stamps | A relay that is away misses them. |
| A void stamp changes a record's digest, so the relay pulls it again | It looks right. The sums must be read anew for each such edition, and the relay must be unready meanwhile. |
