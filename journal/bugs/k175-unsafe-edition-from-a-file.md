# K175: a node takes an unsafe edition from its folder

**Found by** the test behind [K376](k376-pushed-from-a-backup.md).

**How it showed.** Twelve relays join. The keeper's folder is restored from a backup and signed twice, and the edition is copied into a node's folder. The node took it, though it removed all twelve.

**Cause.** Only `push` judged the step from the edition in use.

**Fix.** An edition names the last 64 that led to it, in `follows`. If the one in use should be among them and is not, a node applies `push`'s check to the file, running or at a start.

**What was rejected.** Checking every file: that refuses a forced edition, and several safe ones that come as one.

**What is left.** A node that is itself no further than the backup takes the file, and its peers take it from there. `TestAnEditionFromAnOldBackupIsNotTakenFromAPeer` (nodedir) is expected to fail.
A peer cannot tell that from a `push --force` to that node: it gets the same signed bytes, and nobody signs the force. To refuse both would leave every forced edition at one node, which cannot go back to a lower serial.
So a fix needs a signed record of the force, which is a new format. It was not built.

`sign` works offline, so it cannot know whether all nodes are up and ready. That has no test.

**Cost.** Under 2 KB in the whole edition, and nothing in the clients' short form.

**Test.** `TestAnEditionFromAnOldBackupIsNotTakenFromANodesFolder` (daemon).
