# K179: a relay's restart forgets its crowd so far

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

A relay acknowledges a fork, sees 40 clients, restarts, and sees 40 more. The fork waits on, though it leaves without the restart.

**Cause.** A crowd is counted in memory alone. So are the heads that got `retry`, by which [one fork never came out](../zones-at-size.md). That has no test.

**Expected to fail:** `TestARelaysRestartForgetsNoneOfItsCrowd` (sim).
