# K418: four things on the pages mislead

**Found by** a test of a584703 on real processes.

**How it showed.** A relay that never had a client says "The last crowd was 8s ago". A log's row says both "answered 1 s ago" and "does not answer". `forks-0.json` becomes another log's evidence. The headline never says that ten minutes are missed.

**Cause.** `SinceCrowd` counts from the start if there was no crowd. The badge shows for any poll error, such as missing tiles. Files are numbered by a list that is sorted anew. `Status.Answer` has one wording for all times.

**Fix.** The page gives the wait for a crowd, which is true with or without an earlier one. The badge says "cannot be followed". A file is named by a digest of the origin, since a log chooses its origin and the name is pasted into a shell. The headline says when the goal is missed.

**Cost.** None.

**Tests.** In sim: `TestARelayThatNeverHadAClientTellsOfNoCrowd`, `TestNoLogIsShownBothAsAnsweringAndAsSilent`, `TestTheNameOfAnEvidenceFileStaysWithItsLog`, `TestTheHeadlineSaysWhenTenMinutesAreMissed`.
