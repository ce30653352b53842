# D3: an auditor that joins leaves honest heads of a retired log unresolved (open)

**Found by** an independent test of the fixes to witnessing.

**How it shows.** Of 40 honest heads that each had a fork of their size, one or two stayed `unresolved` at a new auditor. In one run an old auditor lost verdicts too. No verdict was wrong, and no fork lost.

**Cause,** by reading only: open heads are reviewed only for a log that is asked, so their proofs are never borrowed. The old auditor's loss is not explained. No fix was tried.

**Test.** `TestAnAuditorThatJoinsHasTheVerdictsOnARetiredLog` (sim) is marked as a known bug. It showed in 7 of 8 runs.
