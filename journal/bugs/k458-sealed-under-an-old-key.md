# K458: a lying heir's junk pushes out an owner's dormant heads

**Open.** Found by an independent test of [K245's fix](k245-bequeathed-junk.md), with one lying relay among 20. The last release has it too.

**How it shows.** A relay lapses once, so its heirs learn one of its keys. Later a log is unlisted. A lying heir seals 9 MB of junk under that key and gives it back. The owner frees its acknowledged heads of that log.

**Cause.** An owner takes any parcel that opens under a key of its own for its own, and of dormant heads it keeps the newest.

**Why it is open.** No fix was tried. Keeping only what a former key verifies would not stop a liar that has true heads of that log, and a new disk must take parcels under keys that it has forgotten.
So a parcel needs proof that its owner sealed it, which is a new format.

**Test.** `TestWhatALiarSealsUnderAnOwnersOldKeyDisplacesNoDormantHead` (custody) is expected to fail.
