# K31: a fault ended a report

**Found by** an independent test of false all-clears.

**How it showed.** A restart ended a report of withholding, and a lost disk or a step of the clock one of tagging.

**Cause.** Reports lived only in one auditor's memory or store, and end by the wall clock.

**Fix.** The redesign stores stalls and questions, and publishes both kinds of report, so a new disk gets them back.

**What failed.** Still open: a node whose clock is off by an hour takes a report for lapsed. Alone it cannot tell that from an hour's absence; it would have to ask its peers for the report's age. That an auditor may count fewer forks after a lost disk was not examined.

**Cost.** None beyond the redesign's.

**Tests.** `TestAWithheldProofIsReportedAlsoAfterRestartsAndUntilItComes`, `TestAStalledMirrorIsReportedAlsoAfterARestart`, `TestAReportOfTaggingOutlivesALostDisk` (sim). `TestAReportOfTaggingOutlivesARestartAndAStepOfTheClock` (judge) is expected to fail.
