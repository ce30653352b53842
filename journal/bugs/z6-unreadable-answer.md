# Z6: `pollinate` did not ask again after an unreadable answer

**Fixed. Found by** an independent test of the fixes to the clients.

**How it showed.** A log answered once with an error page and status 200, and its head was not gossiped in that run.

**Cause.** The fix of [B4](b4-fetched-answers.md) read the answer outside the loop that retries.

**Fix.** It is read inside, and an answer without a head of the log counts as a failure.

**Cost.** None.

**Test.** `TestAnUnreadableAnswerIsAskedForAgain` (internal/command/cli).
