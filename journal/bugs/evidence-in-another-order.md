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

**Tests.** `TestANewDiskTakesBackEveryPieceInAnyOrder` (ledger) fails every time without the fix. The simulation passed 1,000 runs with it.

## It failed again

CI counted 18 and then 17 once more. The guess that a forest is the same in any order was wrong, since a piece is also named by its first head.
Auditors that meet rivals at one moment pair them in different ways, and so does a new disk. One (a, b) then shuts out both (b, a) and (a, c).
In 196 runs, 45 of the 588 wipes changed the list of pieces. But none of over 1,300 runs lowered the total.
So a variant had 60 sizes, and compared each size's count. That fell in 6 of 300 runs before the fix, and in none of 300 after it.
A test that forces such pairings showed four faults. Each of its cases failed 10 of 10 runs before, and none of 62 after.

| Fault | Fix |
|---|---|
| A node refused a piece that its peer keeps, because it was no news here. | A piece from an auditor's list of keys is kept if its key is free. The same two heads the other way round stand for it, unless the list has both keys. So each of the peer's pieces has its own counterpart. A relay's list counts so only while the node catches up. |
| An unresolved head that came only within a refused piece was never paired. | It is judged, as a [conflicting one](r3-conflicting-without-evidence.md) is. |
| The pass over open heads skipped the first of each size, and left it to the second. If that was in a piece, the first stayed without evidence until the log answered. | The pass goes back for it. |
| The auditor was ready up to 0.25 s before it paired the heads that had waited for the refill. | If any has waited, it is ready only afterwards. |

| Option that lost, none built | Against it |
|---|---|
| Keep every piece with a free key | Two rivals that two auditors pair at once would count as two forks. |
| Name rivals' pieces by both heads | Released stores have the old keys, and one fork against two tips would count twice. |

**Cost.** Three or more heads of one size can end with a piece more than they need. Such pieces use only the first half of the room.

**Limits.** A piece may come back with another second head; the former one then gets its own, unless it is consistent.

Past 2,048 pieces of a log, a node takes such pieces only from an auditor, and only while it has none that the auditor's page of keys lacks. So it ends with no less room than that auditor has.
Otherwise the order still matters there. To lift the bound altogether would let several peers' lists together fill the room that is kept for the next fork.
`TestWhoeverHasReadALongListHasAsManyPieces` (ledger) checks the first, and is expected to fail for a node with a piece of its own. It was not run on real processes.

**Tests.** `TestWhoeverHasReadAPeersListHasAsManyPieces` (ledger), `TestANewDiskThatPairsRivalsAnotherWayIsReadyOnlyWithAsMuchEvidence` (sim).
