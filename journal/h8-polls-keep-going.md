# H8: the polls of a retired log that still grows keep each other going

**Found by** an independent test of the fix for [E10](e10-two-tips-of-a-retired-log.md), which caused it. **Open; no fix was tried.**

**How it shows.** One client's head starts the polls, and they go on at the full rate after its verdict. A log with signed times that is over its budget is then reported as tagging. The count is true.

**Cause, by reading.** One auditor's polled head is open at the others, so they poll, and get newer heads.

**To try.** Poll only for open heads that no poll brought.

**Test.** `TestARetiredLogThatGrowsIsLeftAloneOnceItsHeadsAreJudged` (sim), marked as a known bug.
