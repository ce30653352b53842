# J7: the alert for a rewritten history named one log only

**Found by** an independent test of the fix for [F16](f16-rewritten-under-a-new-key.md). No release has it. **Fixed.**

**How it showed.** A second log that was rewritten under a replaced key raised no alert.

**Cause.** The `problem` named the first such log, and after its colon, where an alert's episode does not look.

**Fix.** It names them all, before the colon. This costs nothing. By reading, any other `problem` of the auditor still hides this one while it lasts.

**Test.** `TestEachLogThatCallsWithARewrittenHistoryUnderANewKeyIsNamed` (sim).

**Later.** An auditor's `problem` now lists all that it has, and each raises its own alert (`TestAProblemThatComesBesideAnotherHasItsOwnAlert`).
