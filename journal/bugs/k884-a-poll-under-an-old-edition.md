# K884: after any edition, a misled auditor stayed on the fork of a CT or Sigsum log

**Fixed. Found by** an independent test of the core, on real processes. It was a hole in [K189's fix](k189-kept-on-a-fork.md).

**How it showed.** The keeper signed a harmless edition. Later one lie led an auditor onto a fork. It stayed there until its restart, and called the public heads `conflicting`.

**Cause.** A log's client outlives editions, and opened those two formats under the edition that it was made with. The judge takes only a poll that the present edition has verified.

**Fix.** The client opens every format under the edition that it is given.

**Test.** `TestLatestOpensAHeadUnderTheEditionThatItIsGiven` (source). On real processes the auditor now leaves the fork in 8 s.

**Cost.** None.
