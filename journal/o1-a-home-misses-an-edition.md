# O1: all say ready without the hashes of a home that was down during an edition (open)

**Found by** an independent test of the operator's tools, on real processes.

**How it shows.** One auditor was down while an edition removed its two neighbours. It returned, all said ready, and 5 s later it got a new disk. With the log dark, the rivals of 25 of 120 folded heads stayed unresolved.
With 150 s before the new disk, none did.

**Cause.** An auditor whose disk is not new counts as having all of an arc, though it has only just become a home of it (`stillNeeded` in `home/restore.go`). So nobody waits for the silent former home.
Its hashes are fetched later, by visits that back off and that `/readyz` ignores.

**No fix was built,** for lack of time. Waiting for every silent auditor would let one dead auditor keep all unready. The one that returns should stay unready until the new homes have taken its hashes, and no call tells it that yet.

**Test.** `TestAllAreReadyOnlyWithTheHashesOfAHomeThatMissedAnEdition` (sim) is marked as a known bug.
