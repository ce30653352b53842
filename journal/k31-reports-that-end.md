# K31: a fault ended a report

**Found by** an independent test of false all-clears.

**How it showed.** A restart ended a report of withholding, and a lost disk or a step of the clock one of tagging.

**Cause.** Reports lived only in one auditor's memory or store, and end by the wall clock.

**Fix.** The redesign stores stalls and questions, and publishes both kinds of report, so a new disk gets them back.

A node whose clock was off by an hour still took a report for lapsed, and so did all if the author's was. Now a node asks auditors for the age of any report that it did not get fresh (`ledger.report-ages/1`). They count that without the date.

**What failed.** Still open if every auditor restarts with a wrong clock, as a sole one can: nothing tells that from an hour's absence.

**The count of forks** counts pieces of evidence. It did not fall after a lost disk in a simulation with 18 forks, proven while the log was dark (`TestALostDiskLowersNoCountOfForks`, sim).
By reading, a new disk can skip a piece only if each of its heads off the branch is in another piece, so no forked head loses its evidence. It can [count more](f10-forks-listed-again.md).

**Cost.** Three calls to each auditor in touch, after a start with a stored report or when a report comes late. Older auditors refuse the call, and the date then stands.

**Tests.** `TestAWithheldProofIsReportedAlsoAfterRestartsAndUntilItComes`, `TestAStalledMirrorIsReportedAlsoAfterARestart`, `TestAReportOfTaggingOutlivesALostDisk`, `TestAReportOfTaggingStandsForAnHourWhateverTheClocksSay` (sim). `TestAReportOfTaggingOutlivesARestartAndAStepOfTheClock` (judge) is expected to fail.
