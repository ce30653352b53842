# K39: a relay gave away that it had a head

**Found by** reading the docs' own limits.

**How it showed.** A relay whose three offers failed published the head itself. The time that a proof took, and the throttle's refund, could show a prober that a head had been there.

**Cause.** The last offer had no road, and the door cached and refunded by head.

**Fix.** The redesign removed all three. Relays publish nothing, and every offer draws its road anew. The throttle is gone, and [the door](../door-tickets.md) keeps nothing for having been asked.
The store's own cache may still make a second read of a tile faster. That is by tile and not by head, and has not been shown or measured.

**Cost.** A head with extra signature lines always has its signature checked.

**Tests.** `TestLiarsOnTheRoadOnlyCostTime` and `TestEveryRelayIsTheExitEquallyOften` (mix), `TestAProbeLearnsNothingFromAnswersOrTickets` (relay) and `TestPendingHeadsTakeAsLongAsUnseenOnes` (costbench).
