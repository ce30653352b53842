# K739: a new conflict was told only after the wait for other heads

**Fixed. Found by** an independent test of the clients, on real processes. a584703 has it too.

**How it showed.** The relay's first answer proved a fork, and both clients told of it 80 s later, since another head awaited its verdict.

**Cause.** Only the conflicting head was spared the wait.

**Fix.** A new conflict ends the wait for all heads, but for one that is a side of other evidence and may be the public one.

**Cost.** The other heads stay until the next round.

**Tests.** `TestNoOtherHeadsWaitDelaysANewConflict` (client) and `TestInJavaScriptOnlyTheFirstConflictEndsTheWaitForOtherHeads` (test/clients).

**What the fix broke.** A victim that got a new fork before each round never had another log's old head proven, as an independent test found. Only the first conflict in a log now ends the wait (`TestAFurtherConflictLeavesOtherHeadsTheirWait`).
