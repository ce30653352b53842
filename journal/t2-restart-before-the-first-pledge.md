# T2: a new auditor that was restarted before its first pledge never cosigned

**Found by** an independent test of the fixes to witnessing. The fix for [K25](k25-one-key-two-branches.md) caused it, and no release had it.

**How it showed.** One relay was dead. A new auditor ran for 3 s before its edition was pushed, and was started again. Every witness call then got 503, while its status showed no problem.

**Cause.** The first start removed `data/new-key`, though nothing was pledged. The second looked like one after a lost disk, and waited for every keeper.

**Fix.** The file goes once a quorum has the first pledge, before any cosignature. A wait for the last copy of a pledge is now a `problem`, which names the nodes, raises an alert and fails `check`.

**What is left.** A backup from before the first pledge has the file. That matters only if no keeper that answers has a pledge either, which is the open part of K25. A copy cannot be told from the original, since new folders are copied to their machines too. The restored auditor then has the same disk and gets the same answers as a new one with a dead keeper, which must cosign.

**Cost.** One sync of the data folder at the first pledge.

**Tests.** `TestARunThatPledgedNothingLeavesTheKeyNew`, `TestAWaitForTheLastCopyOfAPledgeShowsAsAProblem` (witness), `TestAKeyIsNewUntilItIsUsedAndNotAfterALostDisk` (nodedir). `TestAPledgeBindsABackupFromBeforeTheFirst` (witness) is expected to fail.
