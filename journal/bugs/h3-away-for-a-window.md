# H3: a home that ran, but was away for a window, lacked the hashes of folded heads

**Found by** reading a limit in the threat model, and shown in the simulation.

**How it showed.** One of three auditors was cut off while a head came and was folded. After the heal it said ready, and never got that head's hashes.

**Cause.** The hashes of old heads were fetched only at a start, if the disk had last run over a window ago. A node that was cut off went on noting that it ran.

**Fix.** It notes the time only while each of its ranges has another home that answers. Once that note is a window old, it restores itself again, with no restart.

**Cost.** A few probes in each window. The auditor is unready while it copies.

**Test.** `TestAHomeThatRanButWasAwayForAWindowGetsTheHashesOfFoldedHeads` (sim).
