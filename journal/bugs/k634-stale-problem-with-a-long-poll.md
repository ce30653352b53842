# K634: an auditor that cosigned said that it cosigned nothing

**Found by** an independent test of [K283's](k283-zone-stops-pollen.md) fix, which caused it.

**How it showed.** With a `poll` of 60 s, an auditor that started before its holders had that `problem` for the rest of a poll, while its witness calls got 200.

**Cause.** Only a sweep ends the problem, and a failed one was repeated after a whole poll.

**Fix.** It is repeated within 4 s.

**Cost.** More calls to holders while too few answer, if `poll` is longer than that.

**Test.** `TestAProblemWithHoldersDoesNotLastForALongPoll` (witness).
