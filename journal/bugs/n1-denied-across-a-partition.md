# N1, P4, P7: a look-up denied a head that others had

**Found by** runs with partitions (N1), and by an independent test of the operator's tools (P4, P7).

**How it showed.** `/v1/heads` gave a whole, empty answer for a head on the other side of a partition. So it did with two homes down and the third on an empty disk (P4).

**Cause.** One home and three answers counted as complete, but any three disks can make a receipt. A home called itself restored once the others had been silent for 15 s.

**Fix.** A look-up asks every auditor, and the spare relays if one or two cannot tell. It is complete only if fewer than three keepers are silent or not [restored](n2-ready-before-copies.md).
The list of auditors that had lately come back is gone.

**What failed.** The first fix took an upgraded store for a new network, so a backup of the release brought P4 back (P7).

**Cost.** A call to each auditor for each look-up, where there were five; unmeasured. Three dead auditors look like a partition, so until they are removed no answer is complete.

**Tests.** `TestNoSideOfAPartitionDeniesAHeadOfTheOther`, `TestEmptyDisksDoNotRestoreEachOther` and `TestABackupFromBeforeHomesDeniesNoHead` (home).
