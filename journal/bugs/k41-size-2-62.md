# K41: a head of size 2^62 made every auditor spin

**Found by** an independent test of cheap ways to stop a node.

**How it showed.** One signed head kept a core of each auditor busy for good.

**Cause.** The arithmetic of `tlog` overflows at that size.

**Fix.** The redesign refuses sizes from 2^62 as malformed, and bounds every size before it reaches `tlog`.

**Cost.** Such a head can only be part of evidence.

**Tests.** `TestHeadsOfTheLargestSizesStopNoAuditor` (sim), `TestTheLargestTreeCostsLittle` (mirror).
