# K510: a polled fork was dropped while the judge was slow

**Found by** reading the mirror.

**How it showed.** With 32 heads waiting for the judge, a poll's head was dropped. A fork that the log served only then was never judged.

**Cause.** `passOn` took every head for one that the next poll would bring again.

**Fix.** Only a head on the branch is left out. For any other, the poller waits.

**Cost.** A stuck judge can hold up the polls of a log that forks or withholds.

**Test.** `TestAForkThatIsPolledOnceWaitsForASlowJudge` (mirror).
