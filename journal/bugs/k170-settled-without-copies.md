# K170: a settled head was acknowledged after its copies were lost

**Fixed. Found by** a trial of K105's fix, on real processes.

**How it showed.** All nodes but one relay were destroyed. After 75 s it still said `durable` to the log's current head, which was on one disk.

**Cause.** `settle` (feed/settle.go) marked a head once, and the door read the mark as a present fact.

**Fix.** A hand-in with a settled head waits for a recount (feed/recount.go), which asks the neighbours only for their tenure.
What each has confirmed comes from the settler's own calls, and from a slow survey in the background (feed/inventory.go). With too few copies the head is sealed and goes up. With too few answers it gets `retry`.
Custody and the mix no longer let go of a head for its mark alone. Every other dummy parcel begins a recount too, so that a parcel with a recount is no proof of a new head.

**The first attempt** (574c468) was backed out for four bugs of its own.

| Then | Now |
|---|---|
| One neighbour's syncs of 1.5 s turned 199 of 216 settled hand-ins into `retry`. | A recount names no entry, waits for no sync, and is outside `countServing`. |
| Five recounts a second capped each connection at five hand-ins a second, and waiting ones filled the door. | Up to 50 a second, and a fair bound on those that wait. [K960](k960-a-recount-for-each-hand-in.md) has what that rate cost. |
| After a restart, the survey filled a slow link and began anew at each timeout. | One step of 256 keys at a time, with rests, and it goes on where it failed. Folding names its keys, and voids nothing else. |
| `two-cores/flood-replay` missed its 10 s on four full cores. | The cause was never proven. On four cores of a busy machine it misses with and without this fix. A fork now enters the mix before any wait. |

**Cost.** A settled head takes a round trip to 3+f neighbours, and one connection gets about 50 such hand-ins a second. A relay that is cut off says `retry` to them.
After a restart, older settled heads go up until the survey reaches them. Neighbours see when settled heads come.

**Options not taken.** Sealing every head turns a neighbour's slow disk into `retry` for all. Calls on a fixed beat would hide the hand-ins' times, but wake every idle relay.

**Tests.** `TestNoSettledHeadIsAcknowledgedOnceItsCopiesAreLost` (sim); `TestARecountSeesEachKindOfLossAtOnce` and three more in feed/recount_test.go.

**A sabotage had to move.** The checker's test that keeps forks at the door gave them the course of a settled head. The recount now seals such a head and sends it up, so the broken product passed. It now seals them without sending them up, and the checker names promise 2 again.
