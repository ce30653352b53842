# K179: a relay's restart lost the heads that got `retry`, and forgets its crowd so far

**Partly fixed.** Known from the docs or the journal of a584703.

**Problem.** A victim got `retry`, its relay restarted 2 s later, and [the fork never came out](../zones-at-size.md). Also, a relay acknowledges a fork, sees 40 clients, restarts, and sees 40 more. That fork waits on.

**Cause.** The mix had both in memory alone.

## The heads

**Fix.** A head that needs custody and is not given to it is saved on the relay's own disk, sealed under its key, until it has a receipt. A start takes those back as spare heads, under the old key too.
The write comes a second later and from its own goroutine, since a fork must get out past a disk that hangs.

Custody was the wrong place. It would make spare heads into acknowledged ones at the next epoch, and send them to custodians just when those are overloaded.

**Test.** `TestARelaysRestartLosesNoForkThatGotRetry` (sim), and `TestAHeadWithoutCustodyIsOnTheDiskUntilItEnds` and `TestADiskThatHangsHoldsNoUnkeptHeadUp` (backlog). A kill 2 s after `retry` loses the fork no more on real processes.

**Cost.** None for an acknowledged hand-in. While heads get `retry`, a sync a second and a copy of each on the disk. A stolen relay key opens those.

**Left.** A crash loses the last second's, and a lost disk all. A head that was meant for custody, which then had no room for it, is not saved.

## The crowd

No fix keeps the rule that no address is kept in any form. The second 40 clients may be the first 40 again, and then promise 4 forbids a release.
So the restarted relay must answer differently for an address that came before than for one that did not. Whoever has its disk can run it, and so test any address.
A coarse hash only makes that test err sometimes. The fork is late, not lost: it leaves with the next round, or the next 50 clients.

**Expected to fail:** `TestARelaysRestartForgetsNoneOfItsCrowd` (sim).
