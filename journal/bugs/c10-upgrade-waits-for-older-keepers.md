# C10: a rolling upgrade waited at an unready node while an auditor was down

**Found by** an independent test of the latest fixes, with real processes. It came with the fix for [G7](g7-pledge-while-its-auditor-is-down.md).

**How it showed.** On f14c0f3, an auditor died, and then a relay got a new disk or joined. Later another relay was upgraded, and then that one. Its `/readyz` stayed at 503, and its log named live nodes. No data was lost.

**Cause.** The relay had no pledge of the dead auditor, and took that for a loss, though it had been ready without one. Older keepers refuse `pledge.copy/1` and counted as silent. The upgraded keepers with a pledge were too few to show that it was the last.

**Fix.** A disk that starts empty now gets a mark. One without the mark was only upgraded: while a keeper that it awaits refuses the method, it says ready and goes on asking. It still stores no pledge that may be stale, so a recall does not count on it.

**What would be unsafe.** To take the copy that was heard could end a recall's wait with a stale pledge. To say ready on a new disk too would invite the next new disk, and the older keeper may have the only copy of the last pledge. So a disk that is replaced during the upgrade waits until the nodes that its log names are upgraded. The earlier test of this bug asked for readiness on an empty disk, and was split for that reason.

**Cost.** One key and one sync at the first start on an empty disk. A disk of an earlier release has no mark even if it is a backup, or if e42b60d left it unready. Beside keepers of f14c0f3 it says ready without the pledge, as they would.

**Tests.** `TestAKeeperWithoutAPledgeGetsReadyBesideAnOlderOne`, `TestAKeeperOnANewDiskWaitsForAnOlderOneEvenAfterARestart`, `TestAKeeperWithoutAPledgeWaitsForASilentOneOnAnyDisk` (pledge). The upgrade with real processes now passes, with a new disk and with a joined relay.

**Later.** With `treepollen/3`, peers of that release cannot connect. The exception and its two tests are deleted.
