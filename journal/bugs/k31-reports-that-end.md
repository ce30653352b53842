# K31: a fault ended a report

**Found by** an independent test of false all-clears.

**How it showed.** A restart ended a report of withholding, and a lost disk or a step of the clock one of tagging.

**Cause.** Reports lived only in one auditor's memory or store, and end by the wall clock.

**Fix.** The redesign stores stalls and questions, and publishes both kinds of report, so a new disk gets them back.

A node whose clock was off by an hour still took a report for lapsed, and so did all if the author's was. Now a node asks auditors for the age of any report that it did not get fresh (`ledger.report-ages/1`). They count that without the date.

That left the case in which every auditor restarts with a wrong clock, as a sole one can: nothing tells that from an hour's absence. So each node now saves a report's age every minute, and goes on from there.
By itself that would let a node that was away bring a lapsed report back. Such an age is therefore only presumed, and yields to that of an auditor that stayed up. If none did, the report lasts longer by the time that they were down.

**A report stayed with an auditor that stopped at once,** between storing it and sealing its block. That held for tagging and for withholding. Each start now publishes the standing ones again.

**The count of forks** counts pieces of evidence. After a lost disk it could be [lower](evidence-in-another-order.md), and can be [higher](f10-forks-listed-again.md).

**Cost.** Three calls to each auditor in touch, after a start with a stored report or when a report comes late. One small sync a minute for each standing report.

**Tests.** `TestAWithheldProofIsReportedAlsoAfterRestartsAndUntilItComes`, `TestAStalledMirrorIsReportedAlsoAfterARestart`, `TestAReportOfTaggingOutlivesALostDisk`, `TestAReportOfTaggingStandsForAnHourWhateverTheClocksSay` (sim). `TestAReportOfTaggingOutlivesARestartAndAStepOfTheClock` (judge). `TestANodeThatWasAwayBringsNoLapsedReportBack`, `TestReportsSpreadThoughTheirAuditorStoppedAtOnce` (sim).
