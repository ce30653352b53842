# K241: when all nodes left, a victim's fork became a log's branch

**Found by** an independent test of editions, on real processes.

**How it showed.** Every node got a successor. The new auditors chose a victim's head as the first of a log without a `url`, cosigned it, and refused the true log.

**Cause.** The search for a branch asked only the ring: for other auditors' tips, for pledges, for relays' tips, and in the vote. All of the ring was new.

**Fix.** `Directory.Sources` names who may have something, leavers included, and each of those steps asks them. Asking is not enough, since they may be silent. So the vote also needs a majority of the leaving auditors, and the search for pledges a majority of the leaving and previous relays, or all but two.

New holders copy the pledges of leaving auditors too. A holder is now unready while it copies a pledge for an edition, and not only at its start.

**Cost.** While most leavers are silent, a log that nobody polls gets no first head, until they answer or are removed.

**Tests.** `TestSuccessorsOfAllNodesKeepTheCosignedBranch`, `TestSuccessorsAreReadyOnlyWithTheLeaversPledges` (sim). The first often passed without the fix while only the successors' calls were cut, so it cuts both ways.
