# K610: verdicts outlived the branch that a pin replaced: a fork went unreported, and true heads stayed conflicting

**Found by** an independent test of the operator's tools.

**How it showed.** Heads under a log's new key came while the auditors still followed a thief. After the pin and the restart, a forked one stayed `consistent`, with no evidence. True ones stayed `conflicting`.

**Cause.** A verdict is a stored mark, and nothing took it back when the mirror began another branch.

**Fix.** An auditor that starts without a branch of a log opens all its heads again, before the mirror runs. A few polls after the next branch has begun, it publishes the copies that are not shown to be on it.

**What was rejected.** A note of the branch under which verdicts were given. The lack of a branch says as much, and a crash cannot part it from the mirror's state.

**Cost.** Such a log's heads are unresolved until it has a branch again, also briefly at the upgrade of [K482](k482-old-pin-at-the-upgrade.md). A thief's own heads stay unresolved.

**Test.** `TestAForkThatWasConsistentWithAThiefsBranchIsProvenAfterThePin`, `TestAForkThatOnlyItsHomesKeepIsProvenAfterThePin`, `TestATrueHeadThatConflictedWithAThiefsBranchIsConsistentAfterThePin` (sim).

**Folded heads.** Folding drops a head's signature, and relies on a larger head of the same branch. If that one's key was then removed as stolen, nothing signed was left. Each auditor now keeps the largest head that it has folded of each key, and publishes it if it is off the next branch (`judge/last_folded.go`). That costs a read for each folded head. Those records are not copied to a new disk. Test: `TestAForkThatWasFoldedOnAThiefsBranchIsProvenAfterThePin` (sim).
