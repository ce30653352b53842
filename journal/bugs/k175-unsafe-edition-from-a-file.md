# K175: a node takes an unsafe edition from its folder

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

Twelve relays join. The keeper's folder is restored from a backup and signed twice, and the edition is copied into a node's folder. The node takes it, though it removes all twelve.

**Cause.** Only [`push`](k376-pushed-from-a-backup.md) judges the step from the edition in use, and an edition does not say whether it was forced.

`sign` also assumes that all nodes are up and ready. That has no test.

**Expected to fail:** `TestAnEditionFromAnOldBackupIsNotTakenFromANodesFolder` (daemon).
