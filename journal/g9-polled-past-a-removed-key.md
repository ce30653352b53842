# G9: a pledge under a removed key does not bind the poller (open)

**Found by** the work on [G8](g8-pledge-under-a-removed-key.md), in the simulation.

**How it shows.** The key of an auditor's last pledged head is removed, the auditor loses its disk, and the log shows it a fork. It takes that fork for its branch. It does not cosign it.

**Cause.** `poller.follow` goes through the pledge only if that is a head that verifies.

**Fix.** None was tried. The poller would have to fetch the link from the pledged tree before the tip passes its size. Keeping a log's old key listed avoids it.

**Test.** Expected to fail: `TestAPledgeUnderARemovedKeyBindsAPolledMirror` (sim).
