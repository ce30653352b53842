# K749: after a neighbour's new disk, an old settled head was sealed at every hand-in (caused by K170's fix)

**Fixed. Found by** an independent test of that fix, on real processes. It was never released.

**How it showed.** An idle log's pollen cost a parcel and a trip for each client, for good. With the auditor stopped, the backlog grew by one for each hand-in.

**Cause.** A relay asked its neighbour about older entries once, before that had caught up.

**Fix.** If the neighbour lacked any, all that it has not confirmed are asked about again: after 10 s, and then twice as rarely each time, down to every ten minutes.

**Cost.** A neighbour that has dropped entries is asked about them every ten minutes, at the survey's pace.

**Tests.** `TestOldEntriesAreConfirmedOnceAWipedNeighbourHasThemAgain` (feed).
