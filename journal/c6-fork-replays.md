# C6: replays of one public fork shut out all other heads

**Found by** an independent test of the core.

**How it showed.** 45 addresses replayed a known fork at one relay. Between rounds, 20 to 30 of 30 old forks of another log got `retry`, and reached no auditor.

**Cause.** Urgent places could take all of a `fair.Bound`, and anyone can make urgent heads once a log has forked. From 29 addresses on, they took the reserve for newcomers.

**Fix.** Urgent places that hold much stop short of that reserve, as the others do.

**What was tried.** Taking the urgency from a log that has already forked would take the reserve from its second victim too, and would not help before the first fork is public.

**Cost.** One address has less room for urgent heads: 15% of a bound, where it had 20%.

**Tests.** `TestAFloodOfUrgentHeadsKeepsNoCrowdOut` (fair).
