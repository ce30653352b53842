# K179: a relay's restart forgets its crowd so far

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

A relay acknowledges a fork, sees 40 clients, restarts, and sees 40 more. The fork waits on, though it leaves without the restart.

**Cause.** A crowd is counted in memory alone. So are the heads that got `retry`, by which [one fork never came out](../zones-at-size.md).

**Why it is open.** To tell a new client from one that it has counted, a restarted relay needs something on its disk against which an address can be tested. That is what no disk may have.
A coarse hash, which counts too few, would leak less, but was not tried. A relay that is not ready could seal its `retry` heads, but it may have an old directory, and so give shares to relays that were removed.

**Expected to fail:** `TestARelaysRestartForgetsNoneOfItsCrowd` and `TestARelaysRestartLosesNoForkThatGotRetry` (sim).
