# One pool, and the floor under overload

**Problem.** [The spool](spooling-unread-heads.md) took the limiters on turned-away heads from five to eight, and one relay still missed 90% of its capacity beyond it.
Its figures came from steps of 15 s on a shared machine. "Half of the CPU" was not run for every case, and the cold start with slow logs not at all.

## One pool

The pool and the spool each had a reader, a share of the core and a bound on the road. Now the spool is where the pool evicts to, and one reader takes the best of both.

| | Before | After |
|---|---|---|
| Limiters on what is turned away | 8 | 6: the pool's room, the spool's room, the reader's share, its lead on the road, the nearly full kernel's queue, and the floor of served clients |
| Queues at the door and in the backlog | 9 | 9: checks, tickets, reads, pool, spool, three classes, the saver |
| A flooder's unread heads on the road | three minutes | the same lead as others', counted apart |

It gains no speed: see the table. Its costs are that a crash loses what is in the pool, and that a flooder's address no longer has the pool to itself while ordinary clients overflow it.
A batch that was dropped is now also forgotten. Before, its client's next try counted as a repeat, and was dropped too.

| Rejected by reasoning | Why |
|---|---|
| No pool for ordinary clients: all go straight to the spool | A hundred flooders' first 64 heads each would be ahead of the next client's fork. |
| One bound on the road for flooders and others | The first version had it, and its test showed that the backlog's count of spare heads leaves floods out. They had no bound. |
| One rule for a late connection, at 150 ms | It covers the nearly full queue too, but any pause of the machine would then reset clients. |
| Tickets in the queue for reads | They would wait behind the disk. |

**The reader caused the next overload.** Its sixth is of a whole core, which was half of the relay below. After a burst, 5 to 12% of clients were turned away for up to 20 s.
It now gives way once a connection has waited 100 ms. Its lead is ten seconds, where two were less than a trip, so that an idle road's pace could not rise.
With that guard its share could rise to a third. All three came after the table. In one run on a busy machine, that relay then had late clients for 4 s after 20 s at twice its capacity.

In the simulation, slow relays at twice their capacity had their last old fork out after 7 min 43 s to 8 min 37 s with a sixth, and 7 min 17 to 20 s with a third, in three runs each. The limit is presumably the busiest relay's spare time.
Those relays had become quicker, so the test now rates them at 70 hand-ins a second, and not 55.

## The table

`surge -relays 8 -auditors 3 -wait 8s -steps ...` on an idle 32-core AMD EPYC VM, five or six cases side by side, with clients on cores of their own. The two versions ran in turn, but only once for each cell.
Bursts took 50 or 60 s, and not the goal's 120. Capacities are from a ramp of 8 to 12 s a step. Each cell has 3be3f6cb, and then e9bdd336, which also has other changes to custody and the store.

| Case, and capacity | Offered | Acknowledged in 2 s, a second | Refuted forks | Late afterwards, at two thirds or less |
|---|---|---|---|---|
| A cold relay, `-cores 4 -busy 2`: 1,000 | 1,600 | 931; 953 | 1.6; 1.5 s | 1; 0 s |
| | 3,200 | **803; 843** | 1.6; 1.6 s | 1; 1 s |
| | 8,000 | **481; 451** | **22; 19 of 30** | 3; 3 s |
| half of the CPU, 30 s | 800 | 527; 468 | not recorded | 0; 0 s |
| A mature relay, `-cores 2 -busy 2`: 2,350; 2,200 | 2,800 | **2,046; 1,520** | not recorded | |
| | 4,800 | **1,152; 1,348** | 1.6; 1.3 s | **18; 20 s** |
| | 9,600 | **923; 947** | **24; 22 of 30** | 8; **15 s** |
| | 24,000 | **962; 887** | **24; 22 of 30** | **16; 12 s** |
| half of the CPU | 2,400 | **643; 313** | not recorded | 0; 1 s |
| A cold network, `-cores 1 -impatient`: 300; 400 | 660 | 660; 661 | 3.1; 2.4 s | 0; 0 s |
| | 1,320 | 542; 594 | **10.9 s; 29 of 30** | **over 30 s in both** |
| | 3,300 | **120; 99** | **27; 29 of 30** | **31; 27 s** |
| half of the CPU | 330 | 313; 325 | **5.7**; 4.7 s | 0; 0 s |
| A mature network like that: 4,200 | 6,000 | **860; 909** | **23; 24 of 25** | 10; **11 s** |
| | 12,000 | **578; 479** | **23 of 25; 9.6 s** | **14; 31 s** |
| half of the CPU | 3,000 | **488; 334** | not recorded | 5; 7 s |

- Bold misses its goal. "Of" counts the forks that were out when the run ended. Each is handed in once, with no second try.
- The cold network's receipts fell to a half of their best at 1,320 and 3,300, which misses too. All its nodes share the core that refuses the retries.
- Old forks were not followed to the end: the runs stopped 30 to 70 s after the bursts.
- **Logs that allow 75 requests a second** (`-cores 3 -capacity 900,2400 -shorten 2 cold`): all 85 forks were out, the worst in 9.0 and 8.5 s. Relays took 166 and 147 MiB, and auditors 407 and 352.
- The mature relay's ramp was worse with the new code, and its long bursts were not. [Three pairs of runs](bugs/k982-almanac-has-no-share-of-memory.md) found no slower door.

**The goal's whole two minutes are worse.** At 376c781c the cold network got 4,000 a second for 120 s, and then 265, in one run on four cores of a busy machine. It had not recovered 90 s later:
14 hand-ins a second were timely, and 103 of 105 refuted forks were out. Refusing the retries left the road 310 heads a second, of about 1,000. So the 67,000 that waited were over three minutes of work, and nearly all clients were refused again.
The backlog was shrinking by about 150 a second. Admitting by the calm pace would end that loop, but would promise too much on a road that stays slow. It was not built.

## Where 90% and every fork exclude each other

A mature relay at twice its capacity, by its profile, spends this on each hand-in that it resets:

| | µs |
|---|---|
| The kernel: accept 6, peek 2, the connection's age 1, close and reset 14 | 24 |
| The look at the mirror 4, the pool 3, the almanac's index 2, parsing 3 | 12 |
| Apart from the connection: the spool's writes, its reader, the collector | about 10 |

To serve one takes 145 µs if mature, and 330 if cold. If a refusal costs a part r of that, a relay that reads N times its capacity serves (1 − N r) / (1 − r) of it. Calculated:

| | r | 90% holds up to | At 2 times | At 4 times | All can be read up to |
|---|---|---|---|---|---|
| Cold, the kernel alone | 0.07 | 2.3 times | 92% | 77% | 14 times |
| Mature, the kernel alone | 0.17 | 1.5 times | 80% | 39% | 6 times |
| Mature, as built | 0.32 | 1.2 times | 53% | none | 3 times |
| Mature, with a look-up for the forks that only the almanac refutes | 0.7 | 1.04 times | none | none | 1.4 times |

So the cold relay is at the kernel's floor. The mature one could gain a half at twice its capacity by dropping old forks and all of its own work, and would still miss 90%.
Beyond the last column a relay that read everything would serve nobody. So it keeps half of its core for serving, and the kernel drops the rest unread.
Only leaving the excess unread holds 90% at any load, and then forks are lost from the first excess on. The rule that no flood keeps out a conflict comes first.

**Clients that retry** multiply N by up to 28, for 30 s after their first try. So 1.4 times a network's capacity can be ten times in requests, and no relay can end that 10 s after the burst.
Serving first tries ahead of repeats would raise the timely share, but needs all tries to be read. It was not built.

## The door's garbage

In a cold network of 54 nodes the door allocates 13 KB for a hand-in, of 227 at relays. Of its CPU at full size, signatures are two fifths, system calls a quarter, look-ups a sixth and collects a ninth.
So little was left to cut. A new pollen now encodes only the grains that changed, which was a sixth of that garbage. The gain was not measured.

A busy relay spent 8% on proofs from the mirror's store. The likely cause is that hand-ins under two pollens overlap, and can leave a log aimed at the older. It now keeps both aims. That was not run at full size.

A quiet relay of a cold network spends a 32nd of its core on verifying new pages. A slower pace would flatter short runs and save nothing, since each head is verified once. It stays.

## What keeps the marks

| Id | Why it stays |
|---|---|
| K48 | The floor above. In the simulation, timely acknowledgements and recovery in 10 s fail wherever clients retry, and refuted forks take up to 5 to 14 s where slow cores are full, against 4 to 8 s at e9bdd336; the cause was not sought. Only the slow relays' mark on recovery after the last retries went. |
| K70 | What is left of it is K89 and K183. |
| K89 | Its test left 2,269 and 3,422 of 34,524 heads. A window for quiet relays would cure it, and [lets a flood delay everybody](bugs/k89-shortage.md#why-the-window-went-k110). |
| K141 | Cold starts with slow logs pass, simulated and among three real auditors. It needs a run at full size with slow logs. |
| K178 | It needs runs at full size. |
| K181 | A TLS handshake costs three times as much as serving a mature hand-in, so a relay that is short of CPU cannot read what it turns away. A proxy can end TLS for it. |
| K183 | One run of `surge -cores 1 -capacity 300,840 -shorten 2 partition` still showed it. Receipts fell to 70 a second after the heal, and stayed under 320 for 40 s, where 420 were needed. The backlog then drained, and the worst fork took 78 s. |

K180 was already fixed.
