# G9: a pledge under a removed key did not bind the poller

**Found by** the work on [G8](g8-pledge-under-a-removed-key.md), in the simulation, and then shown on real processes.

**How it showed.** The key of an auditor's last pledged head was removed, the auditor lost its disk, and the log showed it a fork. It took that fork for its branch, and called the true heads conflicting. It did not cosign it.

**Cause.** `poller.follow` went through the pledge only if that was a head that verifies.

**Fix.** While the pledged tree is above the tip, a poll moves the tip only to a head that the log links to that tree, from above or below. Meanwhile another auditor's tip that has the tree begins the branch, and then proves the fork. The wait ends after five minutes.

**What failed.** Waiting without end. A key is often removed because it was stolen, and then the pledged head may be the thief's. The honest log can never link it: the auditor judged none of its heads again, and reported it as withholding if the thief's tree was the larger.

**What is left.** If the log lies for five minutes and no other auditor gives the pledged branch, the auditor follows the fork. It then has just what it has after a theft: a tree that no listed key signs, and a log that contradicts it. Keeping a log's old key listed avoids this.

**Cost.** After a theft, the log's tip stands still for five minutes at each start of an auditor whose pledge is above its tip.

**Tests.** `TestAPledgeUnderARemovedKeyBindsAPolledMirror`, `TestAThiefsHeadUnderARemovedKeyGetsNoLogReportedOrUnwatched`, `TestAnHonestLogIsFollowedFromBelowAPledgeUnderARemovedKey`, and `TestAPledgeUnderARemovedKeyOutlastsALogThatGoesOnLying`, whose case `alone` is expected to fail (sim).

## The keeper decides

The [five minutes are gone](t3-empty-disk-short-of-keepers.md#no-time-limit). With real processes, the fork was `consistent` after 320 s at d59e502, and is `unresolved` now.

An auditor cannot tell a theft from a lying log, so it says that in `problem`, and proves forks by its scout. The keeper ends the wait with a `pin`, which took 5 s. A pin from before the pledge must not do that, or the log could fork anywhere above it. So each claim names the pin under which it was made, and only another one overrules it.

**Cost.** After a theft, the honest log's new heads stay unresolved at the auditors that cosigned the thief's, until the keeper pins. Before, that took five minutes and nobody's word.

**Tests.** The case `alone` passes, and `TestAnOldPinDoesNotReplaceAPledgeUnderARemovedKey` (sim) is new.
