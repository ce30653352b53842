# N2, C4, P2, P3: ready came before the old heads

**Found by** a check of the redesign, and again by independent tests of the core (C4) and of the operator's tools (P2, P3).

**How it showed.** Wiping each auditor once the last said ready lost 358 of 400 sampled heads. Removing auditors one edition at a time lost some too.

**Cause.** Ready had been [cut loose from the copies](../homes-and-receipts.md) to meet the minute allowed for a recovery. Nothing else showed when they were back, and a new directory reset nothing.

**Fix.** `/readyz` waits for the copies, at the start and after each change of auditors; the lists do not. A disk records that it was restored. One that never was needs, for each arc,
a holder that was, or all holders (`home/restore.go`). Relays that make up copies wait likewise.

**What failed.** One old test demanded "restored" without the copy, and was replaced. An end-to-end test waited for a wiped sole auditor whose two spare relays it had killed; that auditor is now rightly unready.

**Cost.** Recovery takes as long as the copies: about 0.3 ms of CPU for each, in a simulation of 3,000. The earlier run at full size took minutes, and was not repeated. On a machine with ten times
more load than cores, `lost-auditors` and `one-auditor` missed the minute. Each auditor is briefly unready after a change of auditors. An empty disk whose other homes are silent [waits for them](h1-ready-without-homes.md).

**Tests.** `TestWipingAuditorsInTurnLosesNoOldHeadAndDelaysNoLaterFork` (sim); `TestReplacingEachHolderOnceTheLastIsRestoredLosesNoHead` and
`TestAuditorsAreNotRestoredUntilTheCopiesHaveFollowedANewDirectory` (home).
