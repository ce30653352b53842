# K4: a refilled auditor lacked heads, and later forks reached none

**Found by** an independent check of the record (`record/rolling-wipe`, `record/sole-auditor`).

**How it showed.** After each auditor in turn got a new disk, 16 of 20 later forks reached none. A wiped sole auditor said ready with half of the heads.

**Cause.** The refill spent the hourly rations, and what it skipped was never fetched again.

**Fix.** The redesign has no rations, and both scripts passed on it. Two ways to the same symptom were left, and are fixed: ready did not
[wait for the old heads](n2-ready-before-copies.md), and settled heads older than the two hours of blocks [never came back from relays](k3-departed-publisher.md).

**Cost.** See those two.

**Tests.** `TestWipingAuditorsInTurnLosesNoOldHeadAndDelaysNoLaterFork` and `TestAuditorsThatAllLoseTheirDisksGetTheSettledHeadsBackFromRelays` (sim).
