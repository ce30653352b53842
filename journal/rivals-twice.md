# Two rivals made two pieces of evidence

**Found by** `TestEveryShapeOfForkIsProvenOnEveryAPI/rfc6962/larger`, which failed in 21 of 150 runs.

**How it showed.** One fork was listed twice, with the same two heads of one size. Both pieces were true.

**Cause.** By reading: the honest head met its rival before the mirror knew either, and the piece began with the honest one. Once the mirror knew, the pair counted as
news again, for setting the other head against the branch, and had another key.

**Fix.** Two heads of one size are no news the other way round. The test then passed 150 of 150 runs.

**Cost.** Two nodes that make such a piece at the same moment may keep it in different orders.

**Test.** `TestRivalsOfOneSizeAreOnePieceInEitherOrder` (ledger).
