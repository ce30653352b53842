# K170: a settled head is acknowledged after its copies are lost

**Fixed. Found by** a trial of K105's fix, on real processes.

**How it showed.** All nodes but one relay are destroyed. After 75 s it still says `durable` to the log's current head, which is on one disk. In the simulation it does so after five minutes.

**Cause.** `settle` (feed/settle.go) marks a head once, and `courseOf` reads the mark as a present fact.

**Fix.** A recount (feed/recount.go): each hand-in waits for calls to the neighbours that began after it came. A reply names the neighbour's tenure, which changes at each start
and removal, so a new disk, a backup and folding all void what it has confirmed. A head that is not confirmed is sealed and goes up. `isSafe` reads the last recount, or custody would free it again.

| Rejected, unbuilt | Why |
|---|---|
| Let the mark lapse after 30 s without an answer | That leaves 30 s. |
| Ask `Holds` for the client's head | It tells neighbours which head a client has. |
| Seal every head | Replays of one current head would take custody's room, and freeing needs the same knowledge. |

**Cost.** A settled head takes a round trip, and up to 200 ms more at a busy relay. A relay makes 3+f small calls for each recount, and a busy one five recounts a second.
The first try had 50 a second. On four full cores, `two-cores/flood-replay` then had 24 frames a hand-in for 15, and failed with a worst fork of 16.5 s against 7.7 s.
A lone relay says `retry`. After a neighbour starts or folds, older heads are confirmed at 2,048 a second; if two neighbours lack them, they go up.

**Tests.** `TestNoSettledHeadIsAcknowledgedOnceItsCopiesAreLost` (sim), `TestARecountSeesEachKindOfLossAtOnce`, `TestOldEntriesAreConfirmedAgainAfterANeighboursRestart` (feed).
`TestASettledHeadThatTheMirrorCannotProveGoesUpForItsProof` had demanded the bug: `durable` from a relay that was cut off, for a head on no disk.
