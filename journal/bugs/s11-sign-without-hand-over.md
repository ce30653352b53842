# S11: a first `sign` took a source without its hand-over

**Found by** an independent test of the fixes to the clients.

**How it showed.** A new keeper could sign an edition that no node could read.

**Cause.** The notes for a new keeper lacked the hand-over.

**Fix.** The notes have the first hand-over.

**Cost.** None.

**Test.** `TestTheFirstSignAfterAHandOverNeedsTheHandOverLine` (cli).
