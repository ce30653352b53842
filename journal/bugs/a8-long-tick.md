# A8: with a tick of about 48 s or more, no head reached an auditor

**Found by** an independent test of the core. **Fixed.**

**How it showed.** Under `init --tick 60s --lease 2m`, a fork was acknowledged and was at no auditor after ten minutes. Every node said ready. With 40 s it was proven in 14 s.

**Cause.** A step is a quarter of a tick, and an exit sends two thirds into a step. A sender waits a fixed 8 s for its receipt, and an inbox drops older heads. Every repeat met the same phase.
The lull had the same mistake: it counts in ticks, so at 400 relays a tick of 2 s already made it outlast the ten minutes.

**Fix.** A step lasts at most 5 s, and a lull at most six minutes, its length at the default tick. Refusing such ticks would have stopped networks whose signed directory has one.

**Cost.** None at the default tick. A longer one buys no larger batches or lulls past those bounds.

**Tests.** `TestTheLongestTickKeepsNoForkFromTheAuditors` (sim), `TestNoTickMakesALullOutlastTheTenMinutes` (round).
