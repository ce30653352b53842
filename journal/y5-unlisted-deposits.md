# Y5: disks replaced while a log is unlisted lose its deposits (open)

**Found by** an independent test of the latest fixes, on real processes.

**How it showed.** A log with 60 acknowledged forks was unlisted, and each of three relays got a new disk. The log was listed again, and all said ready. The auditors then lost their disks, and all 60 were gone.

**Cause.** A safe drops the deposits that it cannot verify as it copies from its neighbours. Once the log is listed again, only the homes have them, and the safe asks those up to 15 s after it is ready.

**No fix yet,** for lack of time. Waiting for the homes after each new log or key would bring back [Y4](y4-relay-change-waits-for-homes.md). Keeping deposits that do not verify would let a lying neighbour fill a safe.

**Until then.** Replace no relay's disk while a log that may come back is unlisted.

**Test.** Expected to fail: `TestDisksReplacedWhileALogWasUnlistedAreReadyOnlyWithItsDeposits` (sim).
