# K701: a resolved head was cleared once, or never

**Fixed.** It is a part of K141.

**Found by** reading the code for loops that keep an overload going. It has not been shown on real processes.

**Problem.** A head's lead gives the homes its proof, and then tells all auditors to drop it. If too few holders answered in time, the lead forgot the head.
It stayed public, and each auditor that is no home had to borrow its proof, a few heads a second. So a slow spell's unresolved heads outlasted it.

**Fix.** The lead tries again, at doubling intervals, for about four minutes. After that the others borrow, as before.

**Test.** `TestAResolvedHeadIsClearedThoughItsHoldersMissTheFirstTry` (judge).

**Cost.** Up to six more tries for each such head, which stays in memory meanwhile.

**Rejected.** Trying again every few seconds without end would load homes that are only slow, and grow throughout a long partition.
