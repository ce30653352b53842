# K881: a partition's inherited heads closed the doors, and took the busiest relay's turns

**Fixed. Found by** the full CI, as [K880](k880-rounds-stop-after-a-cut.md) was.

**How it showed.** With 60 relays on 14 cores at 1,100 hand-ins a second, half the CPU was idle before a partition of 30 s. The network was still overloaded 100 s after it.

**Cause.** After a lease, about three heirs on the far side each open a live relay's last 12 s of parcels. That put 80,000 to 140,000 heads into the backlogs within seconds. Most had had a receipt.
They counted like clients' heads. So quiet relays said `retry`, and the retries and their spare heads kept the cores full. And every relay claimed a long backlog, so the busiest, with a fifth of the clients, got 7% of the road.

**Fix.** Inherited heads count as bulk: against clients only in the six minutes, and for turns on the road only after a minute. That minute bounds what a dead relay's fork can lose by it.

**Test.** `TestInheritedHeadsNeitherCloseTheDoorNorWinTurnsUntilTheyHaveWaited` (mix), and `partition` on real processes:

| The worst fork after the healing | Before | With K880's fix and this |
|---|---|---|
| 14 cores, 1,100 a second, one run each | 109 s; 95% acknowledged | 17 s; all acknowledged |
| 20 cores, 2,000 a second, three alternating runs each | 16.1, 6.0, 6.0 s | 3.9, 4.6, 4.4 s |

With this fix alone, the first row was 27 s.

**Cost.** Reasoned: on a full road, a dead relay's heads get one turn at each heir for their first minute.

**Left.** The copies still make their trips. Stand-ins also copy whole shards from 15 s after the cut, which took a quarter of the relays' CPU. On 14 cores the backlog therefore shrinks slowly (K48, K183).

**Wrong guess.** The minute was first counted by the oldest head in line. Heads that were on the road already then never ended it.
