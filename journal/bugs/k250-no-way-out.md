# K250: relays that could call only each other kept their heads

**Found** by independent tests of custody and of the promises, on real processes.

**Problem.** Two relays could open no connection to the rest, and all could call them. They kept their leases, one said ready with no `problem`,
and its acknowledged fork was at no auditor after 620 s.

**Cause.** `noteEpoch` took a parcel at any one custodian as proof that the relay could send. Nothing asked whether it could reach an auditor.

**Fix.** Key holders say in their lease replies and reminders whether they have a way to the auditors. A relay that has none for three minutes, while a threshold of them have,
stops renewing its lease and reports a `problem`. Both sides go by probes without heads. So many holders could open the parcels anyway, so liars gain nothing, and an outage ends no lease.
A relay with no way out also frees nothing by a detour: a site of three would otherwise reseal its heads inside, and free the only copies that could get out.

**Test.** `TestASiteThatCannotCallOutLeavesItsHeadsToItsHeirs` and `TestAnOutageOfTheAuditorsEndsNoLease` (sim). On real processes the fork was out after 202, 202 and 213 s, with sites of 2 in 6, 2 in 5 and 3 in 12.

**Rejected.** Counting only durable parcels as sent would let one custodian with a slow disk end a lease among three relays.

**Left.** The rest of [K330](k330-site-makes-its-own-copies.md).

**Cost.** One field in two messages. Such a relay's heirs see its pending heads.
