# C10: a rolling upgrade can wait at an unready node while an auditor is down

**Open.** It came with the fix for [G7](g7-pledge-while-its-auditor-is-down.md).

**Found by** an independent test of the latest fixes, with real processes.

**How it showed.** On f14c0f3, an auditor died, and then a relay got a new disk or joined. Later another relay was upgraded, and then that one. Its `/readyz` stayed at 503, and its log named live nodes. No data was lost.

**Cause.** The relay has no pledge of the dead auditor, and asks the other keepers. Older ones refuse `pledge.copy/1` and count as silent. If upgraded keepers hold a pledge, but too few to show that it is the last, the relay waits for the older ones.

**Way out.** Go on and upgrade the nodes that its log names, or bring the auditor back.

**Why it is open.** There was no time to try a fix. To take the copy that was heard could end a recall's wait with a stale pledge. To report ready without one invites the next new disk, as in G7. A fix might do the latter only for keepers that refuse the method, and go on asking them, but that refusal has no error type of its own yet.

**Test.** `TestAKeeperWithoutAPledgeGetsReadyBesideAnOlderOne` (pledge), expected to fail. It also checks that the upgrade of the older keeper ends the wait.
