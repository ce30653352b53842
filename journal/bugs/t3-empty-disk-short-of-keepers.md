# T3: an empty disk that was short of keepers took a client's fork for its branch

**Found by** an independent test of the fixes to witnessing.

**How it showed.** A sole auditor started on a new disk, ten seconds before two of its four relays. For a log without a url it called a fork `consistent`, against its own pledge, and refused the honest log for good.

**Cause.** Half of the relays let an auditor catch up, but reading the pledges takes two thirds. The fix for [K24](k24-branch-after-a-lost-disk.md) then let the mirrors begin as if there were none, and a pledge that came later changed nothing.

**Fix.** Mirrors that go on without the keepers begin at the pledges heard so far. One that still has no branch gets the pledges that come later. No public head begins a branch until all are read.

A poll still began the branch of a log with a url, so a log that lied just then made the auditor call its own cosigned head conflicting. Now polls begin no branch for five minutes while a pledge may be unread, unless the key is new. Heads stay unresolved and are compared with each other, `poll_error` gives the reason, and the log is not blamed. A pledge that one keeper gives later reaches the mirror at once.

**What failed.** Waiting for the keepers without end. An auditor without a mirror has no hashes, so a fork of a log that had gone dark was no longer proven. To follow the log for the time being, and change branch later, would mean taking back stored verdicts and receipts. That was not built.

**What is left.** If no keeper with the pledge answers for five minutes, no other auditor gives its tip, and the log lies then, the auditor follows the fork and calls honest heads conflicting. It reports the fork, and never cosigns it. By reading, an old disk that has a tip is exposed likewise: it waits three seconds, since every restart would pay for more.

**Cost.** While an auditor cannot read its pledges, the heads of a log without a branch stay unresolved there: for five minutes if the log is polled, else until it can.

**Tests.** `TestAnEmptyDiskThatIsShortOfKeepersTakesNoForkForItsBranch`, `TestAnEmptyDiskThatWaitsForKeepersBlamesNoLogAndProvesForks`, `TestAnEmptyDiskWhoseKeepersStayDeadProvesAForkOfADarkLog`, and `TestAnEmptyDiskThatReachesNoKeeperFollowsNoPollOntoAFork`, whose case `for six minutes` is expected to fail (sim).

## No time limit

One rule replaced the five minutes and the three seconds: a tip moves only once the last pledge is read, and only along it. With real processes, an old disk at d59e502 called its own cosigned head `conflicting`. Now both sides are `unresolved`, the fork is proven, and `problem` says why.

| How to prove forks meanwhile | Result |
|---|---|
| Compare heads only through the log | The fork of a log that has gone dark stays unproven. |
| Follow the log, and hide the verdicts | Not built for this case. If the pledge then turns out to be on the other branch, the auditor is useless for good. |
| **A scout: a second mirror in memory, which only the making of evidence reads** (`mirror/scout.go`) | Kept. Verdicts, receipts, folding and relays cannot see it, and it is dropped when the tip moves. |

To read a pledge takes fewer answers than to make one: four copies of nine meet every quorum of six. Judging waits only for those, so five relays suffice while all other auditors are down.

A branch can also conflict with its pledge already: an earlier release followed a fork, or a second process used the key. Verdicts cannot be taken back, so that auditor shows none of that log, puts no proof in a receipt, and gives relays no tip (`witness/binding.go`).

**A wrong guess.** I expected an old disk to call the fork `conflicting` once it had read its pledge. But the lying log does not serve the hashes from the old tip to the pledge, so it takes no side until the log or another auditor does.

**Cost.** An auditor that restarts and hears from too few holders gives no verdict above its tip. Each head that it polls meanwhile is public and unresolved. A scout begins again after 2^19 entries (16 MiB of hashes) and at a restart, and forks below that then need the log or another auditor.

**Tests.** `TestAnEmptyDiskThatReachesNoHolderFollowsNoPollOntoAFork`, `TestAnOldDiskThatReachesNoHolderFollowsNoPollPastItsPledge`, `TestAnEmptyDiskWhoseHoldersStayDeadProvesAForkOfADarkLog`, `TestAnAuditorWhoseBranchConflictsWithItsPledgeTakesNoSide`, `TestARestartedAuditorJudgesWithTooFewHoldersToCosign` (sim).
