# K437: a log that was growing when its witness calls began stopped its own pollen

**Found by** an independent test of [K361's fix](k361-witness-calls-stop-pollen.md).

**How it showed.** An honest log's url was 8 s behind its witness calls. Its pollen stood still for 30 to 150 s, and no node had a `problem`.

**Cause.** The first call's proof led from the last cosigned size, below the mirror's tip, so the mirror followed later calls only by chance. While the latest cosigned tree was not on the branch, nothing was cosigned unasked.

**Fix.** An auditor remembers the roots of the trees that it has cosigned in this life. A polled head counts as a prefix of the latest once the branch has one of those at or above it.

**Cost.** 32 bytes more for each of up to 4,096 times of a log. Such pollen trails the url by up to one witness call. Speed was not measured.

**Tests.** `TestPollenFollowsALaggingURLThoughTheCallsPassTheTipBy` (witness).
