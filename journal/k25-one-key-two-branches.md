# K25: one key cosigned two branches

**Found by** an independent test of the auditor (`auditor/two-branches`, `auditor/two-processes`).

**How it showed.** A frozen process woke after a standby had cosigned, and new keepers let it cosign another branch. With two processes, a key cosigned a smaller tree after a larger.

**Cause.** A running auditor pledged to new keepers without the old ones, who alone knew of the standby. A call that moved nothing asked no keeper for a minute.

**Fix.** A pledge needs a quorum of the last pledge's keepers too. A process that has missed an edition searches every node, as at a start. A call that moves nothing reads a quorum's marks (`pledge.mark/1`), and the cosignature has the time at which that round began.

**What failed.** Still open: if the auditor and every keeper that answers have lost their disks, it cosigns after 20 s without its pledge. It hears just what a new auditor hears that has one keeper down. Waiting for all keepers would let one silent relay stop a new auditor for good.

**Cost.** A round trip to the keepers for each repeated call; calls that wait together share one. After a change of keepers, two thirds of the former ones that are still listed must answer once.

**Tests.** `TestNewKeepersDoNotHideAnotherProcessesPledge`, `TestAProcessThatMissedAnEditionSearchesEveryNode` (pledge), `TestNoSmallerTreeIsCosignedAfterAnotherProcessHasPledgedALargerOne` (witness). `TestAPledgeBindsThoughItsLastCopyIsOutOfReach` (witness) is expected to fail.
