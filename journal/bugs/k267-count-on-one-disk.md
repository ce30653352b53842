# K267: an hour's count is lost with its counter

**Found by** a test of a584703 on real processes.

**How it showed.** A log has signed 230 heads in a past hour, of a budget of 120. Clients hand in half. The auditors get new disks in turn, or one is down for the second half. Every auditor then lists all the heads, and says `within-budget`.

**Cause.** `sendMarks` (judge/rate.go) gives an hour's marks to one auditor. Nothing restores them, or merges them with a stand-in's.

**Fix.** Marks go to three counters (judge/counters.go). Every minute, and before it is ready, each auditor reads from all others the marks of its periods, from a cursor. A sole auditor counts the copies that relays give back, by their signed times.

**What failed, or was rejected.** Three counters alone do not outlive new disks in turn. Counting again from all copies would verify millions of signatures, and a new disk has no polls to date them by. Marks that are read back could raise a lapsed report, so those of a period that the sender has found over its budget raise none. Counting in `proveAgain` missed the sole auditor's copies: they come back with their proofs.

**Cost.** Three times the marks on disks and links, and one call a minute between any two auditors. After a start or an edition, a counter reads all marks of its periods. A sole auditor's new disk reports an old proven excess once more, and has lost the counts that only polls dated.

**Tests.** In sim: `TestAnHoursCountOutlivesTheDiskOfItsCounter`, `TestAnHoursCountIsWholeThoughEachCounterMissedAPart`, `TestAnHoursCountOutlivesTheDiskOfTheOnlyAuditor`, `TestNewDisksBringNoLapsedReportOfAnHourBack`. In budget: `TestAReaderGetsEachWantedMarkOnce`. Both cases pass on real processes.
