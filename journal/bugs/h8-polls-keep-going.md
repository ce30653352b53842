# H8: the polls of a retired log that still grows kept each other going

**Found by** an independent test of the fix for [E10](e10-two-tips-of-a-retired-log.md), which caused it.

**How it showed.** One client's head started the polls, and they went on at the full rate after its verdict: 77 in 51 s, on real processes. A log with signed times and a small budget was then reported as tagging, for heads that the auditors had asked for.

**Cause.** One auditor's polled head was open at the others, since only their own polls moved their tips. So they polled, and got newer heads.

**Fix.** A polled head causes a poll only once it has been open for 30 s. Before that the auditor asks the log for the link to it, and moves its tip there. E10 stays closed: a client's head still moves nothing, and every auditor keeps every polled head. The same run now ends at 13 polls or fewer, with no report.

**What failed.** Leaving such heads to the mirrors' own exchange, which asks one auditor every five polls. With seven auditors and no tiles it was still asking the log after a minute.

**Cost.** Each auditor may ask for one link for each polled head. A head that never gets a verdict still keeps its log polled. By reading, so does a growing log whose tiles always come after its head.

**Tests.** `TestARetiredLogThatGrowsIsLeftAloneOnceItsHeadsAreJudged`; `TestARetiredLogThatServesEachAuditorAnotherLastHeadIsExposed` guards the fix (sim).
