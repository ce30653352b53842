# K792: a new auditor that restarted after its first poll never took the others' later hashes

**Found by** an independent test of the core, on real processes.

**How it showed.** A log had gone back. Three auditors joined, and restarted in their first second. They were ready at the old checkpoint, and the later folded heads went with the old auditors.

**Cause.** Only a [new auditor](k83-led-onto-a-fork.md#k130-the-new-auditors-exemption) takes a larger tip that a quorum shares, and only its first run knew that it was new.

**Fix.** A mirror stays new until its auditor has taken the others' hashes. The first form went by the first head, and caused [K795](k795-new-at-every-restart.md).

**What was rejected.** Treating every auditor so. With seven, restarts would spread a fork that three had polled.

**Cost.** None.

**Test.** `TestANewAuditorThatRestartsAfterItsFirstPollTakesTheHashesThatALogNoLongerShows` (sim).
