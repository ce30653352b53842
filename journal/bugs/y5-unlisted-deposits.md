# Y5: disks replaced while a log was unlisted lost its deposits

**Found by** an independent test of the latest fixes, on real processes.

**How it showed.** A log with 60 acknowledged forks was unlisted, and each of three relays got a new disk. The log was listed again, and all said ready. The auditors then lost their disks, and all 60 were gone.

**Cause.** A safe dropped the deposits that it could not verify as it copied from its neighbours. An edition without the log left a new disk no way to learn its key.

**Fix.** `sign` carries removed log keys into later editions, as signed comments (`directory/former.go`). A safe verifies its neighbours' deposits under those too. [I6](i6-disks-while-unlisted.md) does the same for the auditors.
A key may have been removed because it was stolen. So such a deposit replaces none, and those of a listed log stop at a sixth of the safe.

**What was rejected.** Waiting for the homes after each new log or key would bring back [Y4](y4-relay-change-waits-for-homes.md), and leave no relay a copy meanwhile. Keeping deposits that do not verify would let any lying neighbour fill a safe.
A `sign` that refuses removals would only have moved the loss behind `--force`.

**Cost.** A line in the directory for each removed key, up to 1,024. A removed log's deposits keep their room on new disks, as on old ones, and a lying neighbour that has its key can add to them, up to two thirds of a safe.
Editions signed by an earlier release name no former keys, so there the loss remains.

**Tests.** `TestDisksReplacedWhileALogWasUnlistedAreReadyOnlyWithItsDeposits` (sim), `TestAStolenFormerKeyLeavesAListedLogItsRoom` (home), `TestSignCarriesARemovedKeyThroughLaterEditionsAndAHandOver` (cli).
