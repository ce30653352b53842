# K331: on a full road an old fork can take over 20 s

**Found** when the overloaded simulation again judged every fork, and not the fastest of five. **Open.** It misses that test's goal, and breaks no promise.

**Problem.** At five times the capacity, one or two of five old forks are often not out in 20 s. Forks that a mirror refutes take under 3 s.

**Cause.** The test had blamed its lying relay. With no liar, it failed in four runs of six. In two traced runs the forks left the backlog within 5 s,
and then took 4 to 18 s to their receipts: they look like any old head, and queue at the hops. a584703 shows it too, in two runs of six. No fix has been tried.

It still shows in four runs of eight with [one line for each log](../heads-that-wait-for-their-log.md), at 23 to 25 s. Each relay may have 32 heads out beyond its pace, and twenty of those are 7 s of this test's slow auditors.

Shorter queues help, and do not cure it. What is left is a fork that the liar swallows: its relay waits three slow trips before it offers it again. None of these was kept, since they also change a calm road.

| Where heads queue | Worst old fork: median; longest | Runs over 20 s | Drained in |
|---|---|---|---|
| As it is | 19.5; 23 s | 2 of 5 | 34 to 37 s |
| 8 heads beyond the pace, and not 32 | 13; 23.5 s | 1 of 5 | 29 to 33 s |
| That, and no guessed pace | 15; 23 s | 5 of 14 | 30 to 36 s |
| That, and a wait of two trips everywhere, at 3% more work | 14.5; 21 s | 1 of 14 | 29 to 38 s |

With [the narrow waist](../the-narrow-waist.md) it shows in five runs of eight, at 22 to 32 s, and the others take 12.5 to 14.5 s.

**Test.** `TestOverloadMakesNoWorkAndHidesNoFork` and its twin of 480 nodes (sim) excuse this alone. They fail unless every refuted fork is out in 10 s, one old fork in 20 s and all in 80 s,
and the backlog drains with three copies of each head.
