# K862: an overload simulation panicked at its end, about one run in twenty

**Found by** running the simulations beside another fix. It is a fault of the tests alone.

**How it showed.** `TestAForkThatTheMirrorRefutesAfterItsRetryPassesTheBacklog` (sim) passed its checks, and then ended the whole package with "blocked goroutines remain".

**Cause.** A pledge's calls outlive their caller, and end with their context. The simulated processor makes a call sleep whatever its context says, so one could still sleep when the test's clock stopped.

**Fix.** The overload simulations let time run on after their nodes have stopped. To have the sleep heed the context would have changed their timing.

**Test.** The same test failed in its 14th and its 31st run before, and passes 150 runs in a row.
