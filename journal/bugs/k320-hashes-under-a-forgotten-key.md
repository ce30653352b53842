# K320: auditors said ready with hashes that no new disk could take

**Found by** the work on [K235](k235-hashes-between-keys.md), in the simulation.

**How it showed.** The directory did not name the key of a log's tip, even as a former key: the first release removed it, or 1,024 later keys had displaced it. The log had served no head under its new key. Restarts kept the hashes, but all said ready, and new disks in turn lost them.

**Cause.** Auditors gave each other hashes only under a tip that verifies.

**Fix.** An auditor without a branch copies another's edges that are set aside, and its stored tiles, before it is ready (`mirror/unhung.go`). They count only once they hang from a signed tip, as its own do.

**What failed.** An auditor stayed unready until the log was back. Then an upgrade from the first release did not get ready, which `TestTheLastNodeWithAForkUnderAKeyThatTheFirstReleaseRemovedIsNotReady` (e2e) requires.

**Cost.** The method `mirror.unhung`. While no branch has begun, each start of an auditor copies that log's tiles from its neighbours, of all ranges.

**Limit.** A log that is neither listed nor named by a former key has no mirror, so its hashes go to no new disk ([I6](i6-disks-while-unlisted.md)).

**Test.** `TestHashesUnderAForgottenKeyOutliveNewDisksInTurn` (sim). It replaces one that asked for an unready auditor.
