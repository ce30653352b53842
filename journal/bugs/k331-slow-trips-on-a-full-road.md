# K331: on a full road an old fork can take over 20 s

**Found** when the overloaded simulation again judged every fork, and not the fastest of five. **Open.** It misses that test's goal, and breaks no promise.

**Problem.** At five times the capacity, one or two of five old forks are often not out in 20 s. Forks that a mirror refutes take under 3 s.

**Cause.** The test had blamed its lying relay. With no liar, it failed in four runs of six. In two traced runs the forks left the backlog within 5 s,
and then took 4 to 18 s to their receipts: they look like any old head, and queue at the hops. a584703 shows it too, in two runs of six. No fix has been tried.

It still shows in four runs of eight with [one line for each log](../heads-that-wait-for-their-log.md), at 23 to 25 s. Each relay may have 32 heads out beyond its pace, and twenty of those are 7 s of this test's slow auditors.

**Test.** `TestOverloadMakesNoWorkAndHidesNoFork` and its twin of 480 nodes (sim) excuse this alone. They fail unless every refuted fork is out in 10 s, one old fork in 20 s and all in 80 s,
and the backlog drains with three copies of each head.
