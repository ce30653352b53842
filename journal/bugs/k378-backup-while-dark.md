# K378: a restored backup loses the proofs of a dark log

**Open. Found by** an independent test of the operator's tools, on real processes.

**How it showed.** An auditor's backup is restored while its log is dark. It says ready at the backup's tip. Five of six proven heads were `unresolved`, and an acknowledged fork below them was not proven. With an empty disk, all is proven. With one auditor this showed in 5 of 5 runs. Two that were restored in turn both lost the branch in 5 of 10. Of three, at least one always kept it.

**Cause.** By reading: with a stored tip, `Bind` (mirror/begin.go) only remembers the pledged head. The lineage and the relays' proofs hang from that head, and only the log or another auditor moves the tip there. With several auditors, `awaitPledge` holds back only a mirror with no tip, so a refill can end before the pledge is read.

**A fix to try.** Move a stored tip along the pledge's lineage, and let every mirror wait for its pledge before it refills.

**Tests.** `TestAnAuditorsBackupIsAsGoodAsAnEmptyDiskWhileItsLogIsDark` (sim) is expected to fail. An empty disk is its control. It has one auditor, so the race of two is not tested.
