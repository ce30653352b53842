# G9: a pledge under a removed key did not bind the poller

**Partly fixed.**

**Found by** the work on [G8](g8-pledge-under-a-removed-key.md), in the simulation, and then shown on real processes.

**How it showed.** The key of an auditor's last pledged head was removed, the auditor lost its disk, and the log showed it a fork. It took that fork for its branch, and called the true heads conflicting. It did not cosign it.

**Cause.** `poller.follow` went through the pledge only if that was a head that verifies.

**Fix.** While the pledged tree is above the tip, a poll moves the tip only to a head that the log links to that tree, from above or below. Meanwhile another auditor's tip that has the tree begins the branch, and then proves the fork. The wait ends after five minutes.

**What failed.** Waiting without end. A key is often removed because it was stolen, and then the pledged head may be the thief's. The honest log can never link it: the auditor judged none of its heads again, and reported it as withholding if the thief's tree was the larger.

**What is left.** If the log lies for five minutes and no other auditor gives the pledged branch, the auditor follows the fork. It then has just what it has after a theft: a tree that no listed key signs, and a log that contradicts it. Keeping a log's old key listed avoids this.

**Cost.** After a theft, the log's tip stands still for five minutes at each start of an auditor whose pledge is above its tip.

**Tests.** `TestAPledgeUnderARemovedKeyBindsAPolledMirror`, `TestAThiefsHeadUnderARemovedKeyGetsNoLogReportedOrUnwatched`, `TestAnHonestLogIsFollowedFromBelowAPledgeUnderARemovedKey`, and `TestAPledgeUnderARemovedKeyOutlastsALogThatGoesOnLying`, whose case `alone` is expected to fail (sim).
