# K378: a restored backup loses the proofs of a dark log

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** An auditor's backup is restored while its log is dark. It says ready at the backup's tip. Five of six proven heads were `unresolved`, and an acknowledged fork below them was not proven. With an empty disk, all is proven. With one auditor this showed in 5 of 5 runs. Two that were restored in turn both lost the branch in 5 of 10. Of three, at least one always kept it.

**Cause.** By reading: with a stored tip, `Bind` (mirror/begin.go) only remembers the pledged head. The lineage and the relays' proofs hang from that head, and only the log or another auditor moves the tip there. With several auditors, `awaitPledge` holds back only a mirror with no tip, so a refill can end before the pledge is read.

**Tests.** `TestAnAuditorsBackupIsAsGoodAsAnEmptyDiskWhileItsLogIsDark` (sim) shows it. An empty disk is its control.

`TestBackupsAreAtTheirPledgesOnceTheyAreReady` (sim) restores one to three auditors in turn.

**Fix.** The tip moves to the pledged head once the lineage or a relay's hashes link the two (`mirror/regain.go`). The lineage alone has too few sizes. Every refill waits for the pledge.

**What was rejected.** Beginning again at the pledge, as an empty disk does. The backup's verdicts rest on its tip, which may be on another branch.

A pledge under a removed key was at first left out. The directory still names that key, so the tip now grows to such a head too, unless a new pin overrules it: `TestABackupRegainsAPledgeUnderARemovedKey` (sim).

**What is left.** A backup whose size no node knows any more waits for the log. It is not ready meanwhile, so no second auditor is replaced, and `problem` says to use an empty disk.
No fix can link the two: the hashes between them are nowhere, and without them the backup's tip may be on another branch. To begin at the pledge unasked would give up the backup's hashes for the later ones.
`TestABackupThatNobodyLinksToItsPledgeIsNotReady` (sim) checks that, and is expected to fail for the tip.

**Cost.** A restarted auditor's refill waits for the search for its pledge.
