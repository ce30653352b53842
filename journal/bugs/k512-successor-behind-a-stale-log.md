# K512: behind an old checkpoint, successors were ready without their leavers' later hashes

**Found by** an independent test of the record, on real processes.

**How it showed.** The folded heads above that checkpoint went with the leavers.

**Cause.** An auditor whose polls worked was owed nothing above its own tip.

**Fix.** It waits until it has reached the tip that it first saw at a leaver. Taking that tip on one auditor's word would bring back K130.

**Cost.** A stale log, or a leaver on a longer fork, holds up the change until the log catches up.

**Test.** `TestASuccessorBehindAStaleCheckpointWaitsForItsLeaversTip` (sim).
