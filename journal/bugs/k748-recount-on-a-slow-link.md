# K748: on a slow link, settled heads got `retry` (caused by K170's fix)

**Fixed. Found by** an independent test of that fix, on real processes. It was never released.

**How it showed.** With round trips of a second between relays, 55% of settled heads got `retry`, while new ones got `durable`.

**Cause.** A neighbour has one call at a time, so a hand-in waited for the open call and then for its own, within one limit of 1.5 s.

**Fix.** If enough neighbours have answered an earlier call meanwhile, the recount gets that time again. Doubling the limit for all was rejected: a relay that is cut off would hold its clients twice as long.

**Cost.** On such a link a settled hand-in takes up to two round trips.

**Tests.** `TestARecountThatWaitsForAnOpenCallHasTimeForItsOwn` (feed).
