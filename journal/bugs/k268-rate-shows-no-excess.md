# K268: `/v1/rate` cannot show a reported excess

**Found by** a test of a584703 on real processes.

**How it showed.** A log with a budget of 36,000 is `excess-proven`, and all pages of `/v1/rate` have 30,000 heads. With a window of 30 s, a report outlives the heads that show it.

**Cause.** `maxShown` keeps a report within one entry, and `Folder.needed` does not keep a report's heads.

**Fix.** A report is all entries of one log, finding and second, each with up to 30,000 heads. While it stands, an auditor folds none of its heads, nor that log's of the last hour, which a renewal may name.

**Rejected.** A larger entry only moves the limit, to about 90,000. A report that names its period does not serve the sliding hour, and needs its counters to be up.

**Cost.** Every node stores a report whole, and keeps it in memory, at 33 bytes a head. With a `window` shorter than the burst, heads can still be folded before there is a report.

**Tests.** `TestAReportShowsMoreHeadsThanALargeBudget` (budget), `TestAReportThatNoMessageCouldCarryKeepsAllItsHeads` (ledger), `TestTheHeadsOfAStandingReportOutliveAShortWindow` (sim). On real processes, `/v1/rate` lists 36,001 heads, and keeps its heads under a window of 30 s.
