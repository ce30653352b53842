# K53: a stranger's bad empty tree got 422

**Found by** an independent test of the witness. This is only that part of K53.

**How it showed.** Size 0 with a wrong root got 422, also for an unknown origin or key.

**Cause.** The root is refused before the origin and the signatures are read.

**Fix.** An unknown origin gets 404 first, and an unknown key 403. A false signature that names a listed key still gets 422.

**Cost.** None.

**Tests.** `TestABadEmptyTreeOfAStrangerIsNotJudged` (witness).
