# K63: no scenario slowed a link, hung a disk or folded during faults

**Found by** a reading of the project's own tests and their history. [K58](k58-strictness.md) has what else was restored.

| Scenario in `two-cores/` | What it does |
|---|---|
| `hung-disks` | Syncs hang: at a relay for good, at an auditor for 54 s, and at random. |
| `slow-links` | A wiped relay and an auditor are behind slow links, and others are slowed at random. |
| `rolling-wipes` | All relays and all auditors are wiped in turn, with no wait but for `/readyz`. |
| `folding-faults` | A window of 15 s, random faults and two lost disks; then forks of folded heads of a dark log. |
| `power-cuts` | The cuts of `../power-cuts.toml` on one machine, and one of every node. |

**What failed.** On two cores' worth of a busy machine, retries swamped the relays of `hung-disks` and `slow-links`, which had not recovered three minutes after the faults ([K48](k48-overload.md)).
We lowered their rates and that of `power-cuts`, and then put them back, since that hid the failure. They pass on eight quiet cores, and fail on a starved machine, as the older scenarios do.
The rule for folding first took heads of the dark log for lost whose tickets had gone with their relays. It then excused every head whose ticket could not tell, and every one that an auditor had shown, however young, or unresolved for good.

**The rule for folding.** In two records, the dark log's heads that no auditor ever showed were all the honest heads of rivals, which nothing looks up. A proven fork of their size now excuses them.
Any other head must be a window old, and shown by an auditor or proven to its client. One that every auditor holds unresolved, and that came two windows after its log went dark, must stay.
A first version had no such wait, and one run failed on a head that came 14 s after the dark, in a tile whose other heads had proofs. Homes put those proofs into their mirrors only as they fold, which can prove such a head late. That record does not show the hashes. An independent test rebuilt the case once on real processes: 38 of 120 such heads vanished, and the rivals of all were proven.
A lost ticket still excuses a head outside the sample: the record may lack its first hand-in, so it can be folded before the first look-up.
`TestOnlyAHeadThatCanHaveBeenFoldedMayBeGone` and `TestTheEvidenceOfItsRivalShowsThatAHeadWasFolded` (check) show each case.

**What stands.** `folding-faults` first failed on [R4](r4-slow-crumbs.md), and now runs like the others.
That run cannot tell a folded honest head from one that was lost after its proof; its forks do.
A slow link limits each pair of nodes, and not a node's whole uplink. A hung disk still reads, and its relay still mixes, so `hung-disks` does not depend on the node's stopping. A power cut loses unsynced writes, but no unsynced name.
The random faults of the older scenarios draw neither new kind, since that would change what their seeds do.

**Cost.** Test time: about two minutes of CI, by estimate.
