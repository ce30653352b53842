# Z3: the commands dropped a forked head of joined files, and `judge` said "consistent"

**Fixed. Found by** an independent test of the fixes to the clients.

**How it showed.** `pollinate` did not keep a checkpoint after a CT head in JSON, nor one of a series whose signed lines look like a Go look-up. `judge` called such files consistent.

**Cause.** The fixes of [B4](b4-fetched-answers.md) and [B6](b6-look-ups-sent.md). The reader chose one format for a whole file, and cut records out before it knew which lines were signed. `judge` dropped its error.

**Fix.** A file is JSON and checkpoints in any order, and every reading that verifies counts. Signed lines are never cut, and a piece with no signature line is never sent. `judge` takes the first head, and gives no verdict but `fork` if the file holds anything else.

**Cost.** With junk beside a head, `judge` no longer says "consistent". The head of a file is verified twice, and more often if it has several parts.

**Test.** `TestEveryHeadOfJoinedFilesIsRead`, `TestTextBesideAHeadIsNotSent`, `TestJudgeCallsNoFileConsistentThatItReadInPart` (internal/command/cli).
