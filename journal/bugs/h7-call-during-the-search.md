# H7: a witness call during the search for a retired log's branch began it at a fork

**Found by** an independent test of the fix for [E8](e8-witness-call-to-a-retired-log.md).

**How it showed.** A forked `old 0` call came just after a restart or a new listing. It was cosigned, and the log got no request: in 24 of 24 logs with one relay paused.

**Cause.** The call skipped the question while the auditor was still searching, and went on by itself when the search ended.

**Fix.** For a log with a `url`, the call waits for the search before it asks.

**Cost.** None beyond that wait, which the call had anyway.

**Test.** `TestAWitnessCallDuringTheSearchBeginsNoBranchOfARetiredLog` (sim).
