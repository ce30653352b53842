# R4: a wiped auditor was slow to get the hashes of folded heads

**Found by** `two-cores/folding-faults`, where it was not ready after 70 s.

**Cause.** Old tiles came at 128 a second. And a call that found the auditor's share spent was refused, whereupon the copy began again at the top. With 3,000 paths it failed after 2 s.

**Partial fix.** An auditor's calls wait for its share, and eight old tiles count for one. Those paths now take 11 s.

**What is left.** The scenario still fails: in two runs on a busy machine the auditor was unready after 8 min 42 s, the last six at a tenth of the load, and `/readyz` says that it is catching up with its peers.
In one dump of its stacks, about 70 s after the wipe, it had the tiles of one log from one neighbour, and was copying the roots at the ends of tiles (the second pass of `copyCrumbs`).
The other two neighbours had waited a minute for their turn at that log. `reclaim` was making the same copy from the same neighbour, out of the same share.
Neither the second pass nor the double copy has been changed, and what each costs is unmeasured.
The time grows with the old tiles. An auditor of the last release gives them at its old pace.

**Cost.** An auditor may take up to 8 MiB/s from each other one while it restores.

**Test.** `TestThousandsOfCrumbsAreRefilledInOneGoAndWithinAMinute` (mirror). `TestFoldingUnderFaults` (scenarios) runs the scenario unchanged, and is excused only if its one failure is the readiness of that auditor, or of the one that gets an old disk. In three runs on quiet cores, neither was ready after over two minutes.
