# K746: an auditor on a retired log's other branch never got ready on a new disk

**Found by** an independent test of the operator's tools. It came with the fix for [K511](k511-old-fork-ends-the-wait.md).

**How it showed.** A log forked, and a new auditor began on the other branch. The log shut down and was retired. On a new disk that auditor stayed unready, and asked for the log to be retired.

**Cause.** The wait for another auditor's hashes ended only if one of the two had another root at the other's tip. The new disk had just its pledge, and nobody else had that branch's hashes.

**Fix.** The wait ends too if evidence sets a head of this auditor's branch against a head of the other's (`isOnRefutedBranch`, `mirror/refill.go`). A fork that lies on neither still ends no wait, so K511 and [K741](k741-dispute-taken-for-a-root.md) stay fixed.

**Cost.** Up to one more call in each round of that wait, for a forked log.

**Limit.** By reading: it needs a piece with a head whose root the new disk has, which a log that has filled its room for evidence may lack.

**Test.** `TestAuditorsOnTwoBranchesOfARetiredLogGetReadyOnNewDisks` (sim).
