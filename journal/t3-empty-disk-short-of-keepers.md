# T3: an empty disk that was short of keepers took a client's fork for its branch

**Found by** an independent test of the fixes to witnessing.

**How it showed.** A sole auditor started on a new disk, ten seconds before two of its four relays. For a log without a url it called a fork `consistent`, against its own pledge, and refused the honest log for good.

**Cause.** Half of the relays let an auditor catch up, but reading the pledges takes two thirds. The fix for [K24](k24-branch-after-a-lost-disk.md) then let the mirrors begin as if there were none, and a pledge that came later changed nothing.

**Fix.** Mirrors that go on without the keepers begin at the pledges heard so far. One that still has no branch gets the pledges that come later. No public head begins a branch until all are read.

**What is left.** A log with a url is still polled meanwhile. If no keeper that answers has the pledge and the log lies just then, the fork shows as one against the pledged head, which this auditor then calls conflicting. It never cosigns the fork. Waiting for the keepers would stop its judging whenever they are away.

**Cost.** While an auditor cannot read its pledges, the heads of an unpolled log without a branch stay unresolved there. It could not cosign them anyway.

**Test.** `TestAnEmptyDiskThatIsShortOfKeepersTakesNoForkForItsBranch` (sim). `TestAnEmptyDiskThatReachesNoKeeperFollowsNoPollOntoAFork` (sim) is expected to fail.
