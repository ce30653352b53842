# Q8: with under three auditors, new disks in turn lost settled heads

**Found by** an independent test of the operator's tools.

**How it showed.** Each relay got a new disk, and then the auditor, each once the last was ready. Of 20 heads that the release b7e22d2 had acknowledged, 19 were gone, and their forks were missed. Settled heads whose blocks had lapsed went the same way.

**Cause.** A settled head never goes up, so it had no copy at homes. A relay's new disk gets only the last blocks and heads. After the relays' turn, the auditor had the only copy.

**Fix** (`fold/copies.go`). With under three auditors, an auditor stores each head of the relays as for a receipt, within seconds of the next one. The relays that make up the copies get those back before they are ready.

**Second fix** (`mirror/archive.go`, `mirror/archivist.go`). A head that an earlier release has already folded can get no copy: folding deleted the log's signature, and nothing says which sizes had heads.
So an auditor notes each branch's size at its upgrade, and the relays that make up the copies archive its hashes below that size. A relay's new disk gets them before it is ready. An auditor's new disk takes them from each relay, since one may lie;
they hang from its pledge's [lineage](o3-pledge-above-the-tips.md). On real processes, after an upgrade from b7e22d2, 39 of 40 forks were unproven without this, and none with it.

**What is left.** An archive gets only its log's share of an eighth of `disk_budget`: with 14 logs, about 220,000 hashes by default. Older hashes stay at the auditors alone, and the auditor logs a warning.
A busy log adds gigabytes in one window, any of which may be the hashes of a folded head, and a relay must fit in 1 GiB. Three auditors have no such limit.
From reading: an auditor with a new key has no lineage, and takes an archive only once it knows the root at the archive's size.

**Cost.** A mark in the auditor's records, and the method `fold.copied/1`, which the last release refuses: relays then keep their heads. [K44](k44-relay-growth.md) has the disk.
The archives take up to 100 MiB of a relay's default budget for good, also where no earlier release had folded anything. They add three methods, and where there are archives one call to each of those relays every 5 s.

**Test.** `TestWithOneAuditorNewDisksInTurnLoseNoSettledHead` and `TestWithOneAuditorAHeadThatAnEarlierReleaseFoldedOutlivesNewDisksInTurn` (sim).
`TestWithOneAuditorAHeadThatAnEarlierReleaseFoldedOutlivesNewDisksThoughTheHashesAreMany` (sim) shows what is left, and is marked as expected to fail.

## The sole auditor is not ready

Relays now say where each archive ends, and how much room it has. They work that out from the pages, so the archives of d59e502 need no migration. A sole auditor is not ready while some are short and
no more than f are whole. Before, a short archive counted as done for good, so a larger `disk_budget` changed nothing. The auditor now goes on where it ends, whenever its room has grown.
Two auditors stay ready, since each new disk gets the hashes from the other.

**A second way to the same loss.** Three auditors fold heads and leave no copies, just as b7e22d2 did. When the keeper removed two of them, nothing was archived, and the last one's new disk lost those heads.
The archive's size is now noted whenever the auditors become fewer than three. A store of format 3 does not record when that was, so one that has ever folded is archived up to its present size.
That can take room twice where a relay already has an archive from b7e22d2's time.

**Tests.** `TestTheOnlyAuditorIsNotReadyWhileItAloneHasTheHashesOfFoldedHeads`, which replaces the marked test, and `TestAHeadThatThreeAuditorsFoldedOutlivesTheDiskOfTheLastOne` (sim) failed before.
`TestTheOnlyAuditorIsNotReadyWhileRelaysLackRoomForItsOldHashes` (e2e) starts from a store of b7e22d2.
