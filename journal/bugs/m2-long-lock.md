# M2: a waiting cron client locked its next run out

**Found by** an independent test of the fixes. The growing wait of [K21](k21-never-proven.md) had caused it.

**How it showed.** With a run each minute and no crowd, the third run waited 80 s. The fourth found the state file locked, so it offered its head and did not keep it. That head was a fork, and its victim later got exit 4, never 3.

**Cause.** A round held the lock through its wait for verdicts, of up to eight minutes.

**Fix.** `pollinate` sets `Config.ShareStateFile`. The round saves, unlocks the file, and waits. Then it locks and reads the file again, and applies its verdicts to that.
Evidence against a head that another run has proven meanwhile counts as news of the log only. If the file stays locked for a minute, or is damaged, the run reports its verdicts and writes nothing to it.

Ending the wait when the next run starts would have brought K21 back. Unlocking for every client would let a second program take the file from a long-lived one.

**Cost.** Runs overlap: about eight at once, at one a minute. A run waits 3 s for a locked file. One that starts while another still fetches or hands in can find it locked, as in the release.

**Tests.** `TestPollinateKeepsItsHeadWhileAnEarlierRunWaits` (internal/command/cli); `TestAWaitingRoundAndTheNextRunBothKeepTheirResults`, `TestAWaitingRoundDoesNotAccuseAHeadThatTheNextRunHasProven` and `TestARoundThatCannotGetItsFileBackReportsItsForkAndWritesNothing` (client).
