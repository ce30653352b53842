# J6: a history that was rewritten under a new key through witness calls raised no alert

**Found by** an independent test of the fix for [F16](f16-rewritten-under-a-new-key.md). A5's fix had caused it, and no release has it. **Fixed.**

**How it showed.** The keeper dropped a log's old key, and the log called with a rewritten, larger history. The auditors held the proof and said nothing.

**Cause.** F16's fix covered the links that auditors ask for. A refused call's proof takes another way.

**Fix.** That way sets the `problem` too. This costs nothing.

**Test.** `TestEachLogThatCallsWithARewrittenHistoryUnderANewKeyIsNamed` (sim).
