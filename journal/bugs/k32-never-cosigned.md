# K32: a restarted witness said that it had never cosigned

**Found by** an independent test of the witness.

**How it showed.** After a restart, `/HASH/checkpoint` gave 404 for a log that the auditor had cosigned and could not cosign again unasked.

**Cause.** The route read only this run's cosignatures.

**Fix.** It answers 503 until the pledges are read, and 404 only if they have nothing of the log. Otherwise it cosigns the pledged head again.

**Cost.** The first such request takes a round with the keepers.

**Tests.** `TestARestartedWitnessNeverSaysThatItHasCosignedNothing` (witness).
