# K175: a node takes an unsafe edition from its folder

**Found by** the test behind [K376](k376-pushed-from-a-backup.md).

**How it showed.** Twelve relays join. The keeper's folder is restored from a backup and signed twice, and the edition is copied into a node's folder. The node took it, though it removed all twelve.

**Cause.** Only `push` judged the step from the edition in use.

**Fix.** An edition names the last 64 that led to it, in `follows`. If the one in use should be among them and is not, a node applies `push`'s check to the file, running or at a start.

**What was rejected.** Checking every file: that refuses a forced edition, and several safe ones that come as one.

**What is left.** A node that is itself no further than the backup takes the file, and its peers take it from there, as after `push --force`. `sign` works offline, so it still assumes that all nodes are up and ready. Neither has a test.

**Cost.** Under 2 KB in the whole edition, and nothing in the clients' short form.

**Test.** `TestAnEditionFromAnOldBackupIsNotTakenFromANodesFolder` (daemon).
