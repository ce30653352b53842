# T2: a new auditor that was restarted before its first pledge never cosigned

**Found by** an independent test of the fixes to witnessing. The fix for [K25](k25-one-key-two-branches.md) caused it, and no release had it.

**How it showed.** One relay was dead. A new auditor ran for 3 s before its edition was pushed, and was started again. Every witness call then got 503, while its status showed no problem.

**Cause.** The first start removed `data/new-key`, though nothing was pledged. The second looked like one after a lost disk, and waited for every keeper.

**Fix.** The file goes once a quorum has the first pledge, before any cosignature. A wait for the last copy of a pledge is now a `problem`, which names the nodes, raises an alert and fails `check`.

**What is left.** A backup from before the first pledge has the file. That matters only if no keeper that answers has a pledge either, so two thirds of the keepers must have lost their disks with the auditor. With one more step, the loss of the silent keepers' disks, it is the open part of K25.

**What was tried.** Without the excuse in `Recall`, an auditor that finds no pledge always waits for every keeper. The restored auditor then refuses the fork. But `TestANewAuditorCosignsThoughAKeeperNeverAnswers` and `TestARunThatPledgedNothingLeavesTheKeyNew` fail: this bug's first form is back, and one malicious relay can keep a new auditor from ever cosigning. With 5% of relays malicious and five among its keepers, that is nearly one auditor in four. So it is not in.

**Why no rule can do both.** Take a folder F that holds a new key, and a keeper K.

1. F is started for the first time, beside nodes on empty disks. K is dead. The log offers history B.
2. F was started, cosigned history A, and pledged it to all keepers. K is cut off, the other nodes get empty disks, and F is restored. The log offers history B.

Let both happen at the same moment, under the same directory. The auditor then has the same disk, clock and messages in both, and so does every node that it can reach. So it acts alike in both. It must cosign in the first, or one dead keeper stops it, and it must not in the second. Only state that no restore undoes, such as a hardware counter, could tell them apart.

Other marks only move the case. One that expires fails for a restore before that time, and stops a new auditor after it. One tied to its file's inode survives a disk snapshot, and is lost when a new folder is copied to its machine. Telling more nodes than the keepers of the first pledge helps only while one of those keeps its disk and answers. None of these three was built.

**Cost.** One sync of the data folder at the first pledge.

**Tests.** `TestARunThatPledgedNothingLeavesTheKeyNew`, `TestAWaitForTheLastCopyOfAPledgeShowsAsAProblem` (witness), `TestAKeyIsNewUntilItIsUsedAndNotAfterALostDisk` (nodedir). `TestAPledgeBindsABackupFromBeforeTheFirst` (witness) is expected to fail.

**Later.** One [cosignature at any relay](k25-one-key-two-branches.md#cosignatures-at-relays) that answers now binds such a backup. The two runs above remain alike.
