# H9: a first witness call of a retired log ran out of time

**Found by** an independent test of the fix for [E8](e8-witness-call-to-a-retired-log.md), which had caused it.

**How it showed.** With one relay paused and the log's `url` hanging, an honest first call got 503.

**Cause.** It waited a second for the relays and then one for the log, which is all that a call has.

**Fix.** Both are asked at once.

**Cost.** None.

**Test.** `TestAFirstCallDoesNotWaitTwiceForARetiredLogThatHangs` (sim).
