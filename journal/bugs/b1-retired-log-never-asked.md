# B1: forks of a retired log were not proven, though it still served its hashes

**Found by** an independent test of the clients.

**How it showed.** A log that was listed as retired from the start, as `logs add rekor` lists two shards, began its branch at the first client's head. A victim's fork was cosigned and let go, and the log's true head stayed unresolved.
For a log that was retired later, every head whose hashes the mirrors lacked stayed unresolved.

**Cause.** "Not polled or blamed" was built as "never contacted", so such a log was one without a `url`.

**Fix.** The lead home of an open head asks the log, after the other homes, and a failure counts for nothing. While a head is open, every auditor also polls the log ([E10](e10-two-tips-of-a-retired-log.md)). Before a client's head begins a branch, the auditor asks the log for its own.

**Rejected.** Always polling such a log, and only sparing it the blame. One that is gone would then never get a branch, so none of its heads would be proven.

**What is left.** A retired log that does not answer within 3 s at that moment, or 1 s in a witness call, is like one without a `url`: the first head begins its branch. A fork is proven once the log answers and some head is open ([W5](w5-retired-log-down-at-first.md)).

**Cost.** A retired log gets polls and questions while one of its heads is open. Remove its `url` if it is gone for good. No format changes.

**Test.** `TestARetiredLogThatStillAnswersHasItsHeadsJudged` (sim).
