# K61 to K63: checks that excuse a bug

**Found by** a reading of the project's own tests and their history. [K58](k58-strictness.md) has what else was restored.

## K61: the checker's excuses

| It did not judge | Now | What stands |
|---|---|---|
| honest heads of a log that could be over its budget | They are under promise 1. | A head of a log that was really reported may never go up, if a published head covers it. That is how tags are kept back. |
| heads of a log that joins or leaves | They are under promise 1. | Those still on their way when the log leaves, and whether auditors keep the rest after that. |
| covered old heads | That excuse went with the redesign. | |
| a count of forks that halves after a lost disk | It may fall neither below half nor below the number of sizes that were proven. | Where a log split the auditors, to one. |
| a report of tagging that ends with a lost disk or a stepped clock | That fails the run. | No scenario in CI has both tags and such a fault. [K31](k31-reports-that-end.md) has the tests. |
| a relay that hangs without a fault | A roll call asks each relay to take a new head, each minute and at the end. | A hang that is over within a minute of the call. |

`excuses_test.go`, `TestRecovery` and `TestOnlyTheLossOfAllThreeHomesExcusesAnOldHead` (check) show each rule failing on a made-up record.

**What failed.** With no excuse at all for a reported log, `changes-and-tags` failed on tags that relays had rightly kept back.

## K62: seeds and easings

Seeds 420 and 452 of the liars' plots, custody's 200 seeds and folding's 4 are back: `TestLiarsBuryNothingInManyPlots`, `TestFoldingLosesNoFork` (sim) and
`TestRandomFaultsLoseNothing` (custody). The plots have changed with the design, so those two seeds need not draw the moves that they once did.

The plots now ask for proofs also of auditors on a frozen view. Of seeds 0 to 159, two then failed: 154 ([R2](r2-fork-beyond-a-frozen-view.md)) and 125 ([R3](r3-conflicting-without-evidence.md)). Both are in the suite.
`changes-and-tags` has a third log, whose undated tags begin at 1 s as they first did.

## K63: faults

| Scenario in `two-cores/` | What it does |
|---|---|
| `hung-disks` | Syncs hang: at a relay for good, at an auditor for 54 s, and at random. |
| `slow-links` | A wiped relay and an auditor are behind slow links, and others are slowed at random. |
| `rolling-wipes` | All relays and all auditors are wiped in turn, with no wait but for `/readyz`. |
| `folding-faults` | A window of 15 s, random faults and two lost disks; then forks of folded heads of a dark log. |
| `power-cuts` | The cuts of `../power-cuts.toml` on one machine, and one of every node. |

**What failed.** On two cores' worth of a busy machine, retries swamped the relays of `hung-disks` and `slow-links`, which had not recovered three minutes after the faults ([K48](k48-overload.md)).
We lowered their rates and that of `power-cuts`, and then put them back, since that hid the failure. They pass on eight quiet cores, and fail on a starved machine, as the older scenarios do.
The rule for folding first took heads of the dark log for lost whose tickets had gone with their relays; it now excuses those.

**What stands.** `folding-faults` has never passed: its wiped auditor does not become ready ([R4](r4-slow-crumbs.md)). CI runs it with a mark for that alone.
That run also cannot tell a folded honest head from a lost one; its forks do. By a reading, `mayBeFolded` excuses nearly any honest head that no auditor ever showed, also one of the dark log.
A slow link limits each pair of nodes, and not a node's whole uplink. A hung disk still reads, and its relay still mixes, so `hung-disks` does not depend on the node's stopping. A power cut loses unsynced writes, but no unsynced name.
The random faults of the older scenarios draw neither new kind, since that would change what their seeds do.

**Cost.** Test time: about two minutes of CI, by estimate.
