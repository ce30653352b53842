# K380: a log that has shut down loses its pollen if most auditors get keys with no overlap at once

**Found by** reading the code, while fixing K374.

**How it showed.** In the simulation, the only auditor got a key with no tie to its old one, while its log was dark. The log had no pollen afterwards. It was not run on real processes.

**Cause.** Such a key has no pledge, and neither its own polls nor a majority of the auditors back the log's last head.

**Fix.** An auditor stores the last tree that it has cosigned for the pollen, under no key, and backs that while it is on its branch. The old cosignatures at relays were rejected for this: a key with no overlap may follow a stolen one, whose word must not count.

**What is left.** If most auditors lose their disks as well, only that word remains, and the log has no pollen.

**What failed.** Writing it at the next sweep, without a sync: the test failed in 2 runs of 20.

**Cost.** One more sync at each sweep in which a log has grown.

**Tests.** `TestThePollenOfALogThatHasShutDownOutlivesLostKeys` (witness).
