# A new disk dropped evidence that came in another order

**Found by** CI: `TestALostDiskLowersNoCountOfForks` counted 18 forks, and 17 after a wipe. It failed in 4 of 882 runs on a busy machine. The test was right.

**Cause.** A node kept a piece only if it named a new head, and that depends on the order. Four heads of one size gave the pieces (a, b), (b, c) and (d, a).
A new disk that got the first one last saw nothing new in it. So a piece that had been shown was gone, though each head stayed in some other.

The runs' lists showed two more ways. In 6% of them a new disk set a forked head against the tip before its old piece was back, which can make that piece look idle.
And once it paired the honest head anew, probably since a home's copy is published with the present time, and so does not [wait for the refill](f10-forks-listed-again.md).

| Option | Result |
|---|---|
| Count heads, not pieces | The count holds, but the piece is still lost, and `forks` changes its meaning. Not built. |
| Keep whatever comes while catching up | A plain restart could raise the count. Not built. |
| Let each forked head begin a piece | Three heads can then have three pieces, of which one says nothing. A test of the ledger refused that. |
| Keep a piece that links heads which no others link | Chosen. Such pieces form a forest, which has the same number of edges in any order. |

While its evidence is still coming back, an auditor also pairs no head whose rival is in a piece already. That size is known to be forked, and the wait ends within 30 s.

**Cost.** Two pairs of one size may get a third piece between them. A piece is checked by a walk along its chain, in memory.

**Limits.** A piece that begins with a head of the branch, against a known fork of another size, still depends on the order: anyone can make those without end.

**Tests.** `TestANewDiskTakesBackEveryPieceInAnyOrder` (ledger) fails every time without the fix. The simulation passed 1,000 runs with it.
