# Spooling the heads that a relay turns away

**Problem.** A relay whose core was full lost old forks that it had answered with `retry` ([K48](bugs/k48-overload.md)): 13 to 18 of 32 in the simulation, at twice the capacity.
Such heads waited in 4 MiB, and were read with a sixteenth of a core. On real processes it took 15 s to show.

An old fork looks like any old head, so to keep it means to keep all. The disk had been rejected because those heads would be out too late. They are not: a head that is read late needs no seal, ticket or answer.

## What was built

The two readers have since [become one](one-pool-and-the-floor.md).

One pool in memory evicts the heaviest sources first, and keeps a client's repeated tries once. Light sources' heads go on to a spool on the disk, sealed and unverified. [The manual](../docs/overload.md#heads-that-were-turned-away) has the rules.

`TestSlowRelaysWorkOnAtTwiceTheirCapacity` (sim), one run a row. Each row has the kept changes above it.

| | Old forks out, of 32 | The worst | While the spool drains |
|---|---|---|---|
| Before | 14 to 19 | lost | |
| Pool and spool, read at full speed, 10 s ahead of the road (adcf3512) | 32 | 322 s | a third of new clients are late, for 100 s |
| The reader rests while checks wait. Not kept. | 32 | 320 s | the same |
| 2 s ahead of the road (1b3fee05) | 32 | 288 s | late ones to the end of the test's 50 s |
| A sixth of a core (e1f93496) | 32 | 326 s | a quarter are late, for 50 s |
| A 48th while clients are turned away (f0cc419b, with other changes) | 32 | 349 s | late ones for 17 s of the test's 50 |

## A mature relay

**Wrong guess.** I first looked every turned-away head up in the almanac, so that only unknown ones would reach the disk. That look-up is most of what serving costs.
With it a refusal took about 76 µs, against 130 to 165 for serving, and the pool overflowed all the same. Raw bytes in the spool cost 5 to 10 µs.
The price is that a fork which only the almanac refutes waits in the spool like any other.

**The kernel's queue.** A connection was late after 500 ms. But a queue of 4,096 overflows before that at any relay that reads over 8,200 a second, and the kernel then drops forks unseen.
So I made a queue that is half full count as late too (4db246e5). That was by calculation: my clients could not overload a whole mature core.
It was too eager. A benchmark with 2,048 clients in flight on eight cores fell from 47,570 a second to 34,690, with 6 to 12% reset, though that queue is 40 ms of work. This rule is the likely cause.
Now the queue must be three quarters full, and the connection must have waited 100 ms. That is 0986c07e. All but one row below are from before it, and the benchmark was not repeated on eight cores.

One relay on half a core, acknowledged a second, one run a row. The door got faster between the rows, and the host's speed moved by a fifth.

| | Capacity | 4,500 offered | 8,000 to 9,000 | 13,000 to 16,000 | Batches dropped a second |
|---|---|---|---|---|---|
| Look-up before the spool | about 3,000 | 1,775 | 767 | 726 | up to 6,000 |
| Raw spool; one late connection in 16 is served (4db246e5) | about 3,000 | 1,668; 2,293 | 1,216 | 755 | 0 |
| One in five, if its heads are public (fd6ba6ce) | 4,000 | not run | 1,687 | 2,324 | 0 |

With no such floor, a relay on an eighth of a core served nothing at all from 2,000 a second.

## The goals on real processes

`surge -relays 8 -auditors 3 -steps ...` on four cores of a shared 32-core AMD EPYC. The clients had cores of their own, and under 1% of them were sent late. Busy loops slow the nodes, so that those clients can overload them.
Steps took 10 to 15 s, and not the goal's two minutes. They follow each other in one run, with two thirds of the capacity or less between them. "Before" is 748c75c5.
Cells have acknowledgements within 2 s a second, and the worst refuted fork. Bold misses its goal: 90% of the capacity, or 5 s.

| | Capacity | 2 times | 4 times | 10 times | Half of the CPU, at 1 times |
|---|---|---|---|---|---|
| One cold relay on a third of a core, before | 800 | 960; 1.4 s | **702**; 1.6 s | **300**; **5.5 s** | 491; 1.6 s |
| That with a sixteenth for the spool under pressure | 800 | **647**; 1.7 s | **613**; 1.9 s | **116**; **3 of 8 lost** | 424; 1.8 s |
| That at f0cc419b | 800 | 767; 1.8 s | **677**; 2.1 s | **449**; **5.6 s** | 494; 1.6 s |
| One mature relay on half a core, before; at 1.6, 3.2 and 6.4 times | 2,500 or more | **2,046**; 1.1 s | **1,257**; 2.8 s | **1,210**; **1 of 7 lost** | not run |
| That at f0cc419b | 4,000 | **1,531**; 3.5 s | **1,906**; 3.5 s | beyond the clients | **1,132** of 2,000; 1.5 s |
| That at 0986c07e | 4,000 | **2,780**; 1.3 s | **1,666**; **1 of 6 lost** | beyond the clients | not run |
| A cold network on one core, with clients that retry | 330 | 659; 2.7 s | 825; 4.3 s | **233**; **11 s** | 288; **6.8 s**, in a run of its own |
| A mature network on one core; at 2 and 4.7 times | 3,000 | 2,771; **5.3 s** | 3,042; **1 of 6 not out** | beyond the clients | not run |

- **Old forks.** A cold relay got twice its capacity for 60 s, and acknowledged 676 a second. All 30 old forks were out, the last after 126 s. Before, 1 of 7 was not out 100 s after a step of 15 s.
  The full drain was not measured for a mature relay or for a network. The default spool would hold 20 s of a whole mature core at twice its capacity.
- **Recovery.** At f0cc419b the cold relay was back within 4 s. The mature one was back after 2 s, but after four times its capacity 1 to 6% still got `retry` for 12 s. The mature network took 1 to 3 s.
- **The cold network did not recover from ten times** within 36 s: it acknowledged 17 of 220 a second, and 3 of 18 refuted forks were not out when the run ended.
  Refusing the retries left the road on the same core a quarter of its pace. So the 60,000 heads that all steps had left were over three minutes of work.
- **Memory.** Relays with a spool reached 207 to 251 MiB, against 217 to 219 before. The longest run had the most. The spool did not show in a profile of the heap, and the cause was not found.

## What stands in the way of 90%

A relay must read a hand-in to find a fork in it. If a refusal costs a part r of serving, a relay that reads N times its capacity serves (1 − N r) / (1 − r) of it.
A reset takes 28 to 33 µs, nearly half of that in `close`. With the spool, r is about 0.1 for a cold relay and 0.25 for a mature one. 90% at four times needs 0.03, and at ten times 0.01.
So a relay can have 90% or read every fork, and not both. The floors give up reading at about half of the core.

Over TLS a look takes the handshake, which is more than the rest of a mature hand-in. So K181 stays.

In the simulation the proxy drops 75 to 98% of all tries unseen. A relay gets a random sample of first and later tries, and most later ones are late whatever it does. That keeps the marks on timely acknowledgements and on recovery in 10 s.
Its refuted forks still take up to 5.3 to 8.9 s in four of the cases.

## Tried or rejected

| Design | Outcome |
|---|---|
| Turn clients away by the expected wait alone, also when under 32 wait | No gain in two simulated cases, one run each. |
| Serve first tries before repeated ones | Not built. It changes who is timely, and not how many are served. It needs all tries to be read. |
| Hold a repeated try for seconds before refusing it | Not built. A few hundred connections would calm the slow simulation, and no real core. |
| A lower place for a head whose seal failed | Not built, so that loop is still there. [It gained nothing before](retry-must-not-multiply.md#what-did-not-work). One cold relay got 2.3 to 2.7 receipts for each acknowledgement at two and four times, and 2.6 in calm, so such heads were few. |
| No spare heads beside the spool | Not built. A relay that is not ready must mix a verified head at once, and the spool's reader is the door's. |

## Not fewer parts

| | Before | After |
|---|---|---|
| Queues at the door and in the backlog | 9: checks, tickets, reads, late, parked, three classes, the saver | 9: pool and spool in place of late and parked |
| Limiters on what is turned away | 5: the late queue's room, the parked jobs' room, their rate, a sixteenth of a core, three minutes of spare heads | 8: the pool's room, the spool's room, its lead on the road, two readers' shares, three minutes of spare heads for heavy sources, the nearly full queue, the floor |

The product grew by about 510 lines. One pool for all of the door was not found: checks have a client that waits, and tickets and reads have tests that they take no room from hand-ins.
