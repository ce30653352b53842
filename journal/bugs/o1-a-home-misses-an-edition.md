# O1: all said ready without the hashes of a home that was down during an edition

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** One auditor was down while an edition removed its two neighbours. It returned, all said ready, and 5 s later it got a new disk. With the log dark, the rivals of 25 of 120 folded heads stayed unresolved.
With 150 s before the new disk, none did.

**Cause.** The new homes passed the silent auditor by, as they must: it may be dead. Their restoring ended, and nothing recorded whom it had left out.
Its hashes were fetched later, by visits that back off and that `/readyz` ignores. The auditor itself was ready at once.

**Fix** (`home/handover.go`). After a change of auditors, each keeps on disk the names of those whose hashes it has not taken, and asks them until it has.
Once heads have been folded, an auditor is ready only when each other one says that it has its hashes, or is silent, or has been unable for 15 s. So the one that returns waits, and a dead one keeps nobody waiting.
A new home that was down too takes the hashes at its start.

**Limits.** An auditor of an earlier release neither waits nor is waited for. When a partition heals, both sides can say ready for the second or two before their next calls.

**A wrong guess.** The marked test still failed with the fix. It crashed the home just after the fold, before any sync, so the disk came back with its copies, and the new homes rightly had those and no roots.
The test now syncs that disk first. Without the fix it fails 10 times of 10.

**Cost.** The method `home.taken/1`, and one record. At each start and change of auditors, one call to every other auditor, and then one a second to each silent one. A silent one delays `/readyz` by 3 s.

**Test.** `TestAllAreReadyOnlyWithTheHashesOfAHomeThatMissedAnEdition` (sim). On real processes: 30 of 120 forks unproven before, none after.
`TestANewHomeThatWasDownTooTakesTheHashesOfAHomeThatMissedAnEdition` (sim) guards the new wait against a deadlock, and passes without the fix too.
