# K418: four things on the pages mislead

**Open. Found by** a test of a584703 on real processes.

**How it showed.** A relay that never had a client says "The last crowd was 8s ago". A log's row says both "answered 1 s ago" and "does not answer". `forks-0.json` becomes another log's evidence. The headline never says that ten minutes are missed.

**Cause.** `SinceCrowd` counts from the start if there was no crowd. The badge shows for any poll error, such as missing tiles. Files are numbered by a list that is sorted anew. `Status.Answer` has one wording for all times.

**A fix to try.** Say that there was no crowd, name what the log fails to serve, name files by origin, and compare the time with `ExposureGoal`.

**Tests.** `TestARelayThatNeverHadAClientTellsOfNoCrowd` (sim), `TestNoLogIsShownBothAsAnsweringAndAsSilent` (sim), `TestTheNameOfAnEvidenceFileStaysWithItsLog` (sim) and `TestTheHeadlineSaysWhenTenMinutesAreMissed` (sim) are expected to fail.
