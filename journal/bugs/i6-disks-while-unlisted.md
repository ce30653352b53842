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

## The last holder is not ready

No new disk can get what it cannot verify, but the node that has it can refuse to look replaceable (`home/stranded.go`). Each node finds its evidence, public heads, copies and deposits under keys that the
directory does not name. It asks around for all such evidence, and for one head of each signer and arc, until an auditor or f+1 relays have each. Otherwise it is not ready, and says what to do.

| Option | Why not |
|---|---|
| Unready whenever a node has such records | After an upgrade, every node of a network that once removed a log would be unready at once. |
| Only the new disk waits, as in `withheld.go` | It cannot verify the claim, so it cannot take a relay's word. That guard stays, for operators who watch only the last node. |
| An end after one window | Evidence and unresolved heads are never folded. The operator can end it by emptying the disk. |

**Cost.** One scan of the store at an upgrade, and after an edition that forgets a key; unmeasured. A node with such records makes a call or a few each tick, and walks the ring every 5 s while it is alone.

**Limits.** One head stands for its arc, so a peer that has that head and lacks others counts as a holder. A node learns of a peer's lost disk up to a tick late, or some seconds if the peer is silent.

**Tests.** `TestTheHeadsOfALogThatAnEarlierReleaseRemovedOutliveNewDisksInTurn` and `TestTheLastNodeWithAForkUnderAForgottenKeyIsNotReadyUntilAnEditionListsThat` (sim) failed before.
`TestTheLastNodeWithAForkUnderAKeyThatTheFirstReleaseRemovedIsNotReady` (e2e) uses b7e22d2's own `sign`.

## Evidence under a lost key

Auditors trust each other, so one now keeps another's piece that it cannot verify (`ledger/former.go`). It is verified, and shown, once the key is listed again. That costs the room of those pieces.
`TestANewDiskGetsTheEvidenceUnderAKeyThatTheDirectoryHasLost` (sim) shows it. Its first form asked a cut-off auditor, which rightly answers nothing after such an edition. Its second passed without the fix, since blocks bring a piece for two hours.

## The hashes of a lost log

With no key in the directory, a log has no mirror, so no new disk got its hashes, and nothing guarded them.

**Fix.** An auditor that refills asks each fellow home for such logs, and copies their tiles and edges as it copies unhung ones (`mirror/lost.go`). They count only once the log is listed again, and they hang from a tip, which the pledge gives for a dark log.
To copy the tip too was rejected: it might be off the new disk's own pledge.

**Cost.** The method `mirror.lost`, one call for each refill, and one copy of those hashes from each fellow home.

**Test.** `TestTheHashesOfALogThatTheDirectoryHasLostOutliveNewDisksInTurn` (sim). On real processes the loss showed with a log of 70,000 entries, and not with one of 3,000.

**Left.** An edge that the pledge does not reach hangs only when the log answers. An auditor that has a tip of that log takes no other's hashes. Heads under a lost key go to no new disk, and rely on the guard above.
`TestANewDiskGetsTheHeadsUnderAKeyThatTheDirectoryHasLost` (sim) shows that, and is expected to fail.

**Builds between releases.** An independent test found that a new disk stays unready beside auditors of an unreleased build that lacks `mirror.lost`. No release speaks this protocol, so nothing was added for those.
