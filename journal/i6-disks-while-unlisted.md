# I6: new disks in turn, while a log was unlisted, lost its heads

**Found by** an independent test of the operator's tools.

**How it showed.** A log was removed, each of three auditors got a new disk once the last was ready, and the log was listed again. All of its 25 acknowledged heads were gone.
The same held for its evidence, and for what a listed log had signed with a removed key.

**Cause.** Nobody could verify the copies of an unlisted log, so they stayed unsent, and the pass still counted as done. Feeds skipped its heads and evidence.

**Fix.** The directory names [former keys](y5-unlisted-deposits.md), and a new disk verifies under those: the homes' copies (`home/former.go`), public heads and evidence (`ledger/former.go`), and the hashes of folded heads, in a mirror that idles (`mirror/former.go`).
Nothing of it is judged, and no such evidence is shown, until the key is listed again. A new directory then has each home publish the copies that lack a proof.

A first fix (`home/withheld.go`) keeps an empty disk unready if only one auditor is left with copies that it could not give, until they are a window old.
It missed evidence, removed keys, and networks with under three auditors. It stays for editions that an earlier release has signed.

**What failed.** The pass after a new directory at first folded too. A sole holder then folded its copies before the other homes had them.

**Limits.** It needs an edition signed by this release, and nodes of it: an earlier release's new disk gets none of this. An edition that an earlier release signed names no former keys, so a new disk has nothing to verify with. `TestTheHeadsOfALogThatAnEarlierReleaseRemovedOutliveNewDisksInTurn` (sim) shows that loss, and is expected to fail.
With one auditor, evidence under a listed log's former key does not come back from relays, since a thief could block real evidence with it; its heads do.

**Cost.** The methods `home.former/1` and `home.withheld/1`, which earlier releases refuse. An auditor's new disk waits for a removed log's hashes as for any other's. Each edition costs an auditor one more scan of its copies. When a key is listed again, a node that skipped entries under it fetches that log's public heads once more.

**Tests.** `TestHeadsAndEvidenceUnderARemovedKeyOutliveNewDisksInTurn`, `TestWithOneAuditorTheHeadsOfAnUnlistedLogOutliveNewDisksInTurn`, `TestNewDisksInTurnStopShortOfTheLastCopiesOfAnUnlistedLog` (sim); `TestARelayCannotPlantACopyUnderAFormerKey` (home);
`TestEvidenceUnderAListedLogsFormerKeyIsTakenOnlyFromAuditorsAndNotShown` (ledger); `TestAFoldedHeadOfAnUnlistedLogOutlivesNewDisksInTurn` (sim).
