# K266: a stranger got an honest log with two keys reported

**Found by** an independent test of the auditors' core.

**How it showed.** A log signed 71 checkpoints with a CT key and a note key. They were handed in whole, and again without the CT line. Every node reported the log as over its budget of 120.

**Cause.** A copy without its first signature has another identity, and the budget counted identities.

**Fix.** A head has a form: one for all keys that sign just the text, and one for each key that signs a time. Of each size only the commonest form counts, which is the fewest checkpoints
that could give those heads. That holds for the last hour and for past hours, and a report shows only heads that count.

**What was rejected.** One identity for all copies: the copy without the CT line has no time, and heads that differ only in that time are tags.

**Cost.** A tagging log with n forms can give one counted checkpoint to n clients in n ways. That looks exactly like an honest log whose lines were removed.
A mark has eight more bytes. Marks of earlier releases count as one form of their own.

**Test.** `TestACheckpointCountsOnceWhicheverSignaturesACopyHas` (internal/auditor/budget).
