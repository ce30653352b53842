# W3: one auditor called both sides of a fork consistent

**Found by** an independent test of the witness.

**How it showed.** A log without a url led two auditors onto two branches, with proofs that shared no size past the fork. It then proved a victim's head to one. The other called that head `consistent`, and its own tip too. A polled log did the same by showing auditors two histories and withholding every proof between them.

**Cause.** While no fork was known, an auditor took another's proof to any tree that its mirror did not refute. But two branches can stand with no known fork.

**Fix.** For every log, such a proof counts only if it leads to a tree on this auditor's branch (`judge/vouch.go`). The auditors of a log without tiles have different tips, so any root that the proof gives on its way will do. The notice that clears a head names the one with the roundest size, which all auditors' own proofs pass through. No format changes.

**What failed.** The first fix left polled logs out, for fear that the rule would have every auditor ask the log. It does not: auditors publish the heads that they poll, and so learn most of each other's tips.

**Cost.** An auditor that lacks every root of a copy's proof calls it unresolved. If it lacks the tree of a notice, it keeps the head and borrows the proof later. An older auditor's notice names a tip, so that happens more often beside one.

The simulation below has 8 auditors, and 1,200 old heads of a busy log without tiles that allows each 10 requests a second:

| rule | until all are resolved | questions about them | all requests |
|---|---|---|---|
| before | 20 s | 1,226 | 1,475 |
| only the proof's last tree counts | 32 s | 1,226 | 1,675 |
| now | 22 s | 1,226 | 1,501 |

With real processes, `scenarios/two-cores/log-quota.toml` ran with seeds 1 to 6 on four cores of a busy machine. A run lasts until its last fork is proven, at the logs' pace.

| | requests to the logs | last fork proven | median auditor's CPU |
|---|---|---|---|
| before | 5,146 to 8,428 | 37 to 101 s | 15 to 19% |
| now | 6,838 to 8,451 | 68 to 93 s | 14 to 19% |

No run broke a promise. With seed 4 and the fix, one fork was held after 11.8 s, where the scenario expects 10 s. A second cluster shared the cores then, and hand-ins took ten times as long as usual in both; the one without the fix reached 7.7 s.

**Tests.** `TestNoAuditorCallsBothSidesOfAnUnprovenForkConsistent` (sim), `TestACopyFromAnotherBranchOfAPolledLogIsNotConsistent`, `TestAProofToAnUnknownTreeOfAPolledLogClearsNoHead` (judge). `TestAuditorsOfABusyLogWithoutTilesTakeEachOthersProofs` (sim) bounds the cost.
