# Two suspicions that were no new bugs

**A full pool pushes out an acknowledged fork.** It does not. The pool refuses what does not fit and evicts nothing, and custody offers its heads again in every epoch.
`TestAnOverfullPoolPushesOutNoAcknowledgedFork` (sim) holds that.

**In `two-cores/three-relays`, heads take about 80 s to get out.** Four runs on a busy machine repeated it, and a build that printed the mix's queues showed why. The 40 s of faults leave each relay a line of 20,000 to 40,000 entries,
and its brakes at their narrowest. Receipts then took over 3 s on the starved cores, so the brakes stayed on, and about 50 heads a second left each relay. They opened within seconds once receipts came sooner.
That is [K48](bugs/k48-overload.md). With the machine far overloaded, some heads were still in line when the run ended.
