# K198: each liar can fill its own 2 MiB at a hop

**Fixed in part.** Known from the docs of a584703.

**Cause.** Any sender may need the largest receipt, so each has 2 MiB at each hop, whatever the road's share of memory. Nothing bounded the sum. A liar that took no frames kept its room full for as long as it liked.

**Fix.** The receipts that are left at a hop after a beat's frames share one bound, 3 MiB at a relay. Past it, the sender that has left the most has its heads reported lost.
So a receipt always gets its first beat, and a sender within its even part loses none.

**Cost.** While a hop is over that bound, the head of a large receipt on a slow link is offered again. By reasoning.

**Not chosen.** One pool that refuses newcomers would let liars keep all evidence from its relays. Shedding the oldest receipts would hit honest, slow links first.

**Test.** `TestSendersThatTakeNoReceiptsShareOneRoomAndPushOutNoOthers` (flow). Not tried on real processes.

**Left.** Heads that wait for a stalled next hop are still bounded only for each sender. They leave as soon as the road moves. Nothing enforces the shares of the store, mirrors and peers, and that has no test.

**Expected to fail:** `TestTheHeadsOfAllSendersShareOneRoomWhileTheRoadStalls` (flow).
