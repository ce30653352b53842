# Alerting once for each episode

**Problem.** An alert must arrive at least once, across restarts, and must not repeat without end. The
log controls every trigger: it can make 4,096 pieces of evidence, or drift in and out of its budget.

**What counts as one alert.** Only the last option was built; the others were dropped on paper.

| Option | Why not |
|---|---|
| One for each piece of evidence | A storm is 4,096 alerts. |
| One for each change of state | `withholding` lives in memory and is false after every start, so each restart would alert again. A fork never changes back, so a second fork a year later would be silent. |
| At most one an hour | A victim who keeps handing in new heads would cause one every hour, for months. |
| One at the start of an episode, which ends after an hour with no sign | Chosen. For forks the sign is *more* evidence. |

The cost: a second fork of one log within the hour has no alert of its own.

The time of the last sign is on disk. Counting the quiet hour in memory was the first idea, but then an
auditor that restarts often, or was down for a month, would never close an episode, and would miss the
next fork.

**Finding the signs.** The watcher reads the auditor's status once a second, and has no hooks in the judge.
A hook would need its write to be atomic with the evidence. Reading the state needs nothing: after a
crash the evidence is still there, and the episode is not.

**Giving up.** "At least once" and "not without end" collide when a command sends its mail and then exits 1.
Dropping the alert breaks the first, and retrying for ever the second. So an alert gets 300 attempts in each
run, about three days, and then rests on disk, where a metric counts it.

**Checked** in simulated time with power cuts: 4,095 forks over 2.4 hours and four restarts made one alert,
and a fork two hours later a second. With processes: an auditor that was killed while its webhook was broken
delivered the same ID afterwards.
