# K700: slow custodians were sent the whole backlog again and again

**Partly fixed.** The loop is cut, but a network without spare CPU still falls behind ([K48](k48-overload.md), K159).

[Later cuts](../slow-is-not-gone.md) deal with custodians that take over 4 s, and [another](../custody-calls.md) with one whose first late answer takes over 5 s.
400 simulated relays that are slow in turn now reseal each head 2.9 times. That is not shown on real machines.

**Found by** the full CI. `random-faults` acknowledged 82% of its hand-ins and `partition` 48%. For most of each run almost none was acknowledged within 2 s, and a fork was not out after two minutes.

**How it showed.** Relays used three times their usual CPU, and their disks grew while they acknowledged nothing. Relays that had had no fault said that they were not ready.
`random-faults` was slow from its second second, before any fault. So the machine probably set it off: it is a virtual one, whose host takes up to a third of its time.

With 60 relays on six cores, a partition's healing gave a like picture. Relays sent 45 to 61 MB a second, against 6 before. They sealed 40 parcels a second and failed with 64, and acknowledged 55 hand-ins of 250.

**Cause.** Three timers took slowness for failure, and answered with more work.

1. A custodian that was a little slower than the others was marked down. Its copies then did not count, so the owner sealed its whole backlog again, and once more when that custodian was back.
2. An epoch gave its copies a client's 1.5 s. Custodians wrote them, the owner did not wait, and the next epoch sent them all again.
3. Each change of a custodian's state hurried an epoch, so failing ones followed each other with no rest.

**Fix.** A slow custodian is only passed over. It is down once it refuses a call or misses a renewal, as it always was for an idle owner.
An epoch waits for up to a third of a lease, and a hurried one first rests for as long as the last took. The trial of the uplink still goes by 1.5 s.

**Test.** `TestSlowCustodiansAreNotSentABacklogAgainAndAgain` (custody), on the simulated clock:

| In a minute, custodians get the backlog | Before | After |
|---|---|---|
| if half of them take 1 s, in turn | 34 times | 0.1 |
| if three die, and the rest take 2 s | 15 times | 0.9 to 2.7 in 90 runs: once for each death at most |

On real processes, old and new code ran side by side on three cores each, with one run a cell. Both still miss the scenarios' limits on so few cores.

| | Before | After |
|---|---|---|
| 30 relays, a partition, then 10 s of busy loops: most bytes that relays sent | 18 MB/s | 10 MB/s |
| the same: acknowledged within 1 s | 72% | 81% |
| the same: custodians taken for down after the healing | 82 | 0 |
| `third-replaced` with 40 nodes: acknowledged within 5 s | 78% | 84% |

**Cost.** A busy owner notices a silent custodian after up to about 10 s, where it took under one. A refused connection is still noticed at once. An epoch that lacks custodians takes 4 s to fail, and not 1.5.

**Wrong guesses.** The auditors' loops and `peer.Patient` were suspected first. No run of a partition had over 90 unresolved heads, summed over its auditors.
The second and third cuts alone left the first row of the test at 30, and a run of 60 relays with only those collapsed too.
The longer wait at first let each of an epoch's parcels scout for more custodians, which the test caught once in 20 runs. Now only its key does.

**Left.**

- The failing runs were not repeated at their own size, so it is not proven that this loop alone kept them going.
- With the whole fix, 60 relays on six cores, which were 87% busy before the healing, still fell behind after it. They sent up to 35 MB a second, acknowledged 87% of hand-ins, and a fork was not out after two minutes.
  The backlog drained evenly once the clients stopped. The machine's speed differed too much between the runs to compare them.
- Once most relays say `retry`, the rig's clients come five to eight times as often, and each try is verified until the spare heads fill their room.
- A healing costs a burst of handshakes, comparisons and evidence that is verified again. On full cores it stalls the road for about 8 s.
- After an edition, pulling records took a third of the relays' CPU, and receipts nearly stopped for 20 s (K159). Pacing pulls by pages would not help relays, which have one core; that was not tried.
