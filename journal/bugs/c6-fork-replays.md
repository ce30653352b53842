# C6: replays of one public fork shut out all other heads

**Found by** an independent test of the core.

**How it showed.** 45 addresses replayed a known fork at one relay. Between rounds, 20 to 30 of 30 old forks of another log got `retry`, and reached no auditor.

**Cause.** Urgent places could take all of a `fair.Bound`, and anyone can make urgent heads once a log has forked. From 29 addresses on, they took the reserve for newcomers.

**Fix.** Urgent places that hold much stop short of both reserves, as the others do. Each may hold twice as much as another.

**What was tried.** At first they stopped short of the newcomers' reserve alone. That left each other client room for nine heads, and the script still failed.
Taking the urgency from a log that has already forked would take the reserve from its second victim too, and would not help before the first fork is public.

**Cost.** Many addresses together have less room for urgent heads. One has as much as before.

**Tests.** `TestAFloodOfUrgentHeadsKeepsNoCrowdOut` (fair).
