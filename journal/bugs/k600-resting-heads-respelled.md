# K600: an upgrade, or dropping a log's old key, deleted acknowledged heads from custody

**Found** by an independent test of the operator's tools, on real processes.

**Problem.** A log signed with two keys, and a relay had acknowledged 100 of its heads in one large parcel. After the upgrade from a584703,
or an edition that dropped one key, two clean restarts lost all of them, and a fork among them.

**Cause.** A resting head was named by the sum of its present canonical form. Its parcel has the bytes as they were sealed, with one line more or,
since [K234](k234-order-of-keys.md), in another order. `readBack` skipped what it could not find, so the epoch resealed without those heads and freed the parcel.

**Fix.** `rest` looks each head up in its parcel, and keeps the sum of the sealed bytes. A head that it does not find stays in memory.
If `readBack` misses a head, the process ends before anything is freed.
The backlog's shelf, stored entries and almanac pages compare bytes too, but open the stored head again if they differ.

**Rejected.** Keeping all such heads in memory would load a whole backlog of them at the upgrade.

**Test.** `TestRestingHeadsOutliveTheRemovalOfOneOfTheirKeys` (custody).

**Cost.** A parcel is read once more when its heads go to rest. A head with several signatures may be verified again then.
