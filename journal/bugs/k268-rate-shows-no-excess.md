# K268: `/v1/rate` cannot show a reported excess

**Open. Found by** a test of a584703 on real processes.

**How it showed.** A log with a budget of 36,000 is `excess-proven`, and all pages of `/v1/rate` have 30,000 heads. With a window of 30 s, a report outlives the heads that show it.

**Cause.** `maxShown` keeps a report within one entry, and `Folder.needed` does not keep a report's heads.

**A fix to try.** Let a report name its period, and find the heads by that. Fold none of them while it stands.

**Tests.** `TestAReportShowsMoreHeadsThanALargeBudget` (budget) and `TestTheHeadsOfAStandingReportOutliveAShortWindow` (sim) are expected to fail.
