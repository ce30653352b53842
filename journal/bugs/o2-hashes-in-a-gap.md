# O2: the hashes of folded heads in a gap were not copied to their new homes

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A tiled log grew by 50 million entries at once, which left a gap. Heads inside it were proven and folded. Two editions removed three neighbouring auditors.
With the log dark, 7 of its 60 rivals stayed unresolved.

**Cause.** An auditor asked for old tiles only below the size at which its branch began, taking it that it had every later hash. In a gap it has not, and the copying of gaps leaves out what the giver has inside its own.

**Fix.** It also asks for the old tiles in each of its gaps, and for the ends of tiles up to the last (`mirror/crumbs.go`).

**Cost.** At least one more call for each gap in a visit; unmeasured.

**Test.** `TestCrumbsInAGapAreRefilled` (mirror).
