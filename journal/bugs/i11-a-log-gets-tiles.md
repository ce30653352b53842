# I11: hashes from before a log had tiles were not copied to their new homes

**Found by** an independent test of the fix of [O2](o2-hashes-in-a-gap.md), on real processes.

**How it showed.** A `rekor` log grew, and an edition changed its `api` to `tiles`. Heads from that growth were proven and folded. Two editions removed three neighbouring auditors.
With the log dark, 11 of 60 rivals stayed unresolved.

**Cause.** An auditor took it that it had every hash of a tiled log since its branch began, but for its gaps. Growth without tiles leaves out hashes and records no gap. A log that was given a `url` was the same.

**Fix** (`mirror/untiled.go`). A mirror records once that its log has had no tiles, and from then on asks for old tiles at all sizes, as it did before the change.
An earlier release left no such record, so a mirror also goes through the tiles that it had at its upgrade: if one is missing or partial outside the gaps, it does the same.

**Not chosen.** To ask at all sizes for every log needs no record, but a restoring would list each tile of a busy log at each auditor: by the pace of those calls, a minute for every two weeks of the busiest.

**A first try** looked only at the first tile of the growth. That missed a log that had tiles, lost them and got them back under an earlier release.

**Cost.** One record. For a log that has changed, a restoring lists all tiles. The first copying of old tiles in each run reads the tiles from before the upgrade once more, as every start does in the background; unmeasured.

**Test.** `TestCrumbsFromBeforeALogHadTilesAreRefilled` (mirror). `TestTheUpgradeOfALogThatAlwaysHadTilesAddsNothingToARefill` guards the cost, and passes without the fix too.
