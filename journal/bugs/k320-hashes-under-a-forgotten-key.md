# K320: auditors say ready with hashes that no new disk can take (open)

**Found by** the work on [K235](k235-hashes-between-keys.md), in the simulation.

**How it shows.** The directory does not name the key of a log's tip, even as a former key: the first release removed it, or 1,024 later keys have displaced it. The log has served no head under its new key. Restarts keep the hashes, but all say ready, and new disks in turn would lose them.

**Cause.** A branch cannot begin without a tip that verifies.

**What was tried.** An auditor stayed unready until the log was back. Then an upgrade from the first release did not get ready, which `TestTheLastNodeWithAForkUnderAKeyThatTheFirstReleaseRemovedIsNotReady` (e2e) requires. Left to try: let auditors copy edges that are set aside, with their tiles.

**Test.** `TestAnAuditorIsNotReadyWithHashesUnderAForgottenKey` (sim) is expected to fail.
