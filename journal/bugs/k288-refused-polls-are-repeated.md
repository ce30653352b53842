# K288: a log that refuses every poll gets more requests than a healthy one

**Found by** an independent test, with real processes.

**How it showed.** A log that answered every `get-sth` with a bare 429 got 60 requests in 40 s, and a healthy one 40.

**Cause.** Since K82's fix, pauses double only after a minute without an answer, and a refused poll is repeated after about a second.

**Fix.** None yet, and none was tried. Pauses that doubled sooner starved auditors that share a limit, so a change needs hundreds of runs of K82's test.

**Cost.** None.

**Tests.** `TestALogThatRefusesEveryPollIsNotAskedMoreForThat` (sim), expected to fail.
