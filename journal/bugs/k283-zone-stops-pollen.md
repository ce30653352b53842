# K283: the loss of one of three zones stops cosigning and the pollen

**Found by** a test of a584703 on real processes.

**How it showed.** Six relays and three auditors are in three zones. Without one zone, the two auditors that are left prove the log's next head, and the pollen stands still. `directory show` lists no such risk, and no node has a `problem`.

**Cause.** `PledgeHolders` ignored zones, so one zone could take an auditor's quorum of holders. `harmsOfLosing` ignored that quorum.

**Fix.** No zone or operator gets more than a third of an auditor's holders, where six or nine such holders are near on the ring. `show` counts the auditors that keep their quorum. An auditor whose sweeps have failed for 15 s has a `problem`.

A pledge of a584703 has the present serial and other holders, which could not happen before. A start that finds such a pledge, or none, searches every node, and the next pledge needs a quorum of both sets.

**What was rejected.** Only adding holders, which needs no hand-over: with six relays and three auditors, all eight others are split 3, 3, 2, and five are no quorum. A lower quorum: two would then share too few honest holders. Looking round the whole ring: two relays with false zones would hold every pledge.

**Cost.** Some auditors have six holders in place of seven to nine. After the upgrade, an auditor whose holders change needs two thirds of all nodes once. `show` speaks of nodes that keep running: a start also needs half of the relays.

**Tests.** `TestThePollenMovesWithoutAZoneThatMayBeLost`, `TestTheLossOfAZoneStopsJustWhatTheDirectorySays` (sim), `TestThreeEqualZonesWorkWithoutAnyOne` (directory), `TestAPledgeAtTheNearestHoldersIsRecalledThoughNoSpreadHolderHasIt` (pledge).
