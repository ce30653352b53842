# K173: a backup says ready without what only a silent node has

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

All nodes but one auditor go back to backups from before a head came, and that auditor is down. The restored auditors say ready without the head, so an operator may go on and replace its last copy. The head returns if the silent auditor does.

**Cause.** A backup [cannot tell that it is one](../one-store.md). To wait for every holder would keep a network unready beside one dead auditor.

**Expected to fail:** `TestABackupIsNotReadyWithoutAHeadThatOnlyASilentAuditorHas` (sim).
