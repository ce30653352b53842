# K5, P5, P6: new disks lost the hashes of folded heads

**Found by** independent tests of the auditor and the record (`auditor/rolling`, `auditor/retired`, `record/hashes-lost`), and P5 and P6 by a later test of the operator's tools.

**How it showed.** Wiping each auditor once the last said ready lost the old hashes, and so the forks of folded heads. No wait helped after
a restore from a backup (P5), or for a retired log (P6).

**Cause.** Ready ignored the copying. Old tiles were asked for only when a branch began, which a backup has behind it. And a visit counted as done though its hashes hung from nothing yet.

**Fix.** A neighbour has [restored](n2-ready-before-copies.md) an auditor only once that has its tip and all its hashes (`mirror/refill.go`).
Old tiles are included if the disk is new, has other ranges, or last ran over a window ago. A visit whose hashes do not hang stays owed.

**What failed.** The first version always waited for the old tiles. A loaded run had thousands, which come at 128 a second. They matter only once a head has been folded,
since until then each copy has its proof, so homes now tell whether any was.

**Cost.** A wiped auditor is unready while it copies at 1 MiB/s: by the mirror's own figure, 71 minutes for two weeks of the busiest real log. Its lists answer meanwhile.
A neighbour on another branch is given up after 10 s.

**Tests.** `TestWipingAuditorsInTurnLosesNoHash` and `TestAnAuditorIsReadyOnlyWithTheHashesOfHeadsThatWereFoldedWithoutIt` (sim).
