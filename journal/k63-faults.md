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
The rule for folding first took heads of the dark log for lost whose tickets had gone with their relays; it now excuses those.

**What stands.** `folding-faults` first failed on [R4](r4-slow-crumbs.md), and now runs like the others.
That run also cannot tell a folded honest head from a lost one; its forks do. By a reading, `mayBeFolded` excuses nearly any honest head that no auditor ever showed, also one of the dark log.
A slow link limits each pair of nodes, and not a node's whole uplink. A hung disk still reads, and its relay still mixes, so `hung-disks` does not depend on the node's stopping. A power cut loses unsynced writes, but no unsynced name.
The random faults of the older scenarios draw neither new kind, since that would change what their seeds do.

**Cost.** Test time: about two minutes of CI, by estimate.
