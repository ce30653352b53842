# K173: a backup says ready without what only a silent node has

**Open.** Known from the docs or the journal of a584703.

All nodes but one auditor go back to backups from before a head came, and that auditor is down. The restored auditors say ready without the head, so an operator may go on and replace its last copy. The head returns if the silent auditor does.

**Cause.** A backup [cannot tell that it is one](../one-store.md). To wait for every holder would keep a network unready beside one dead auditor.

**Why no rule helps.** Take a second network, in which all nodes lose power at the moment of those backups, and the same auditor never comes back. No head came since. The others start at the same time as the restored ones do. In both networks they have the same disks, read the same clock and hear the same peers, so they give the same answer. To be right in the first, they must stay unready in the second, after a plain power cut with one dead node. `TestANetworkStartsAndRestartsWithNodesDead` (feed) and `TestASkippedSerialBesideADeadNodeLeavesTheRestRestored` (home) hold a network to getting ready beside a dead node.

Only something outside the data can tell the two apart. A file's inode would show a copied folder, but not a restored snapshot of a disk, and was not built. The silent auditor does not say ready, so an operator who waits for all nodes loses nothing.

**Expected to fail:** `TestABackupIsNotReadyWithoutAHeadThatOnlyASilentAuditorHas` (sim).
