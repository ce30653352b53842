# K575: an auditor that started while its feed lagged spun on a core

**Fixed. Found by** the [random operator](../random-operator.md), whose seed 83 hung. It was not shown on real processes.

**How it showed.** All nodes restarted just after an edition had changed a log's keys. Five auditors never paused, so the simulated clock stood still.

**Cause.** `recallEarly` paused until the feed was ready, but ended only once it no longer lagged.

**Fix.** Readiness cuts one pause short, and no further ones.

**Cost.** Such an auditor begins to cosign up to 2 s later.

**Tests.** `TestAHintThatStaysClosedMakesNoBusyLoop` (witness).
