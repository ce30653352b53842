# K567: Go read no head behind a torn line of a file

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** A file had one bundle a line, and one was cut short. `pollinate` exited 1, and never handed in the fork behind it. JavaScript did.

**Cause.** All that followed broken JSON, or a line of other text, was taken for one bad part.

**Fix.** After a failure the file is also read line by line. Within broken JSON only single lines count, as in JavaScript.

**What went wrong.** That reading took quadratic time on lines of odd white space, so 130 KB from a log held `pollinate` for a minute. An independent test of the fix found it; `TestAFileOfOddBlankLinesIsReadToItsEnd` (headfile) guards it.

**Cost.** A file with a bad part has its heads verified once more.

**Tests.** `TestAHeadBehindATornLineIsRead` (headfile).
