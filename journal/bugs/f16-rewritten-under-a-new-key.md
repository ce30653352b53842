# F16: a history that was rewritten under a new key got no evidence and no alert

**Found by** an independent test of the fix for [A5](a5-evidence-under-two-keys.md), which had caused the silence. **Fixed.**

**How it showed.** The keeper replaced a log's key and dropped the old one. The log served a rewritten, larger history. No auditor alerted, and there was no evidence even after the log had gone back to its true history.

**Cause.** The log's proof led off the branch, but the branch had no head under a listed key to set against it. The proof was then dropped.

**Fix.** The proof stays with its head, and is evidence as soon as the branch has such a head. Until then each auditor's `problem` names the log, which raises an alert. Listing the old key again gives the evidence.

**What failed.** At first only the auditor that asks the log had the problem. The others see it in their own polls.

**Cost.** None.

**Test.** `TestAHistoryThatIsRewrittenUnderANewKeyIsNotPassedOverInSilence` (sim).
