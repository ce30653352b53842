# E10: auditors called two conflicting heads of a retired log consistent

**Found by** an independent test of the fix for [B1](b1-retired-log-never-asked.md), which had caused it.

**How it showed.** A retired log signed two conflicting heads above its last, and proved each. They came at once. In half of the logs tried, every auditor called both consistent, and none reported the fork.

**Cause.** The first fix let a head's lead home move its tip by the log's proof to that head. Two leads so took two branches, and each cleared its head for all.

**Fix.** Only the head that the log serves moves the tip, as for any log with a `url`. While a head of a retired log is open, each auditor runs its ordinary poll. That replaced both the moving and a separate request for the last head.

**Wrong guess.** That a proof from the tip is as good as a witness call's. A log calls every witness, while a question is one auditor's.

**Cost.** A head that never gets a verdict keeps its retired log polled.

**Test.** `TestAClientsHeadDoesNotMoveARetiredLogsBranch` (sim).
