# F17: a head that could not be read was passed over in silence

**Found by** an independent test of the fix for [B8](b8-joined-files.md), which had caused the second part. **Fixed.**

**How it showed.** `pollinate` exited with 0 for an honest head followed by a fork in UTF-16, after a label on its line, or deep in JSON. And it kept neither head of a Sigsum answer with two, where it had kept the last.

**Cause.** Unsigned text beside a valid head is no error, since a log could otherwise spoil its own fork. Each earlier fix taught the reader one more form.

**Fix.** The reader counts the signs of a head in a file. If the heads that it has read do not explain them all, that is an error, and those heads are still kept and sent. Both heads of a Sigsum answer are kept.

**Cost.** A file's signatures are checked twice.

**Tests.** `TestWhatLooksLikeAHeadIsNotPassedOverInSilence`, `TestBothHeadsOfASigsumAnswerAreKept` (cli).
