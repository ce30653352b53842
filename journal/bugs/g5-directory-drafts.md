# G5: killed nodes and keepers left drafts of the directory

**Found by** reading the operator's tools, and then shown by its test.

**How it showed.** Drafts such as `.directory.123456` stayed after a kill.

**Cause.** Only the client removed its own.

**Fix.** A node removes them at its start, and the keeper at `sign`.

**Cost.** None.

**Test.** `TestDraftsOfAKilledNodeOrKeeperAreRemoved` (daemon).
