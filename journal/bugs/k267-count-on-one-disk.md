# K267: an hour's count is lost with its counter

**Open. Found by** a test of a584703 on real processes.

**How it showed.** A log has signed 230 heads in a past hour, of a budget of 120. Clients hand in half. The auditors get new disks in turn, or one is down for the second half. Every auditor then lists all the heads, and says `within-budget`.

**Cause.** `sendMarks` (judge/rate.go) gives an hour's marks to one auditor. Nothing restores them, or merges them with a stand-in's.

**A fix to try.** Give the marks to three counters, or count again from the homes' copies when a counter returns.

**Tests.** `TestAnHoursCountOutlivesTheDiskOfItsCounter` (sim) is expected to fail. A run with no fault is its control. The outage is not tested.
