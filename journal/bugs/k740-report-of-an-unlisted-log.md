# K740: new disks lost the report on an unlisted log

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A log stood reported for tagging, and was removed. All disks were replaced in turn. Listed again within the report's hour, the log was `within-budget` at every auditor.

**Cause.** A new disk took only the heads and evidence of a removed log.

**Fix.** It also takes an auditor's reports on any log that the directory names, if only by a former key (`ledger/former.go`). That costs nothing.

**Limit.** Counts that had not yet led to a report are not carried over.

**Test.** `TestAReportOfTaggingOutlivesNewDisksWhileItsLogIsUnlisted` (sim). With tags that have signed times it passed without the fix: the new disks counted those again.
