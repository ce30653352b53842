# J1: a pruned tile got an honest log reported as withholding

**Found by** an independent test of the auditors' reports.

**How it showed.** An old head below `min_index` stayed unresolved, as it must. Seven seconds of 429 later got the log reported for good. So did a report from before `min_index` was set.

**Cause.** A question's waiting time grew whatever the answer was, so one throttled answer found the limit long passed. The same held for time in which the auditor left the question to another, or was cut off. And a report stood while its head was unresolved, which a pruned one always is.

**Fix.** Only questions that the log fails or throttles add waiting time. No report is made or kept for a head whose lowest tile lies below `min_index` (`source.Owes`).

**What was rejected.** Counting "pruned" as an answer that ends the log's silence: one pruned head would then shield a log that throttles every other question.

**Cost.** A log is not blamed for a head below `min_index` even if it also hides a higher tile. An auditor that takes over a head counts from zero. Auditors of an earlier release still show such a report.

**Tests.** `TestAPauseGetsNoPrunedLogReported`, `TestMinIndexEndsAReportOfPrunedTiles` (sim), `TestTimeWithoutFailuresIsNoWithholding` (judge).
