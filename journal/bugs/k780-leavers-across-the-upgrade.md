# K780: after the upgrade, successors said ready without their leavers' hashes

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** All auditors were marked as leaving under a584703, while a pinned log was down. That release wrongly noted their hashes as taken ([K236](k236-unlinked-hashes.md)). After the upgrade all still said ready, and the hashes went with the leavers.

**Cause.** A start believed the stored note.

**Fix.** Each start takes a leaver's hashes again (`beginTerm`).

**Cost.** An auditor that restarts while another is leaving goes through that one's old tiles once more.

**Test.** `TestNoStoredNoteStandsForALeaversHashes` (home).
