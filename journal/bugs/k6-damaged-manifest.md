# K6: a damaged manifest left a gap in the store

**Found by** an independent test of the operator's tools (`operator/damaged_store_hides_heads`).

**How it showed.** With one bit of `MANIFEST-*` flipped, an auditor was ready, logged nothing, and lacked 20 of 20 heads for good.

**Cause.** Pebble takes a bad manifest record for the end of one that a crash cut short. It drops the tables named from there on, and
replays its newest log on the rest. That log has the cursors, which then say that the lost heads were fetched.

**Fix.** Each of Pebble's logs gets one numbered record, and the last 64 are kept (`kv/chain.go`). If their numbers have a gap at the start,
the store is set aside like any damaged one. A store that lost only its newest writes is an old backup, from which a node catches up.
The redesign had already mended the other two cases: a lost marker is damage, and an unknown error is not.

**What failed.** Refusing every manifest with a bad last record was rejected: a power cut leaves one, perhaps at all nodes at once. The script
printed `OK` for the redesign in one run, but the store still had the gap. For a store of format 2, flushing the first link did not tie it to the
older records, since Pebble keeps a flushed log for reuse and replayed it. Such a store is opened twice instead.

**Cost.** One small record for each 4 MiB written, and two atomic loads a commit; unmeasured. Damage that a store of format 2
suffered before its upgrade is not found.

**Tests.** `TestADamagedManifestLeavesNoGap`, `TestPowerCutsAreNotTakenForAGap` and `TestOnlyDamageMovesAStoreAside` (kv).
