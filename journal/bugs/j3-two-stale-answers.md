# J3: two stale answers to a wiped auditor got an honest log reported as tagging

**Found by** an independent test of the auditors' reports.

**How it showed.** An auditor on a new disk had its pledged tip of size 5000, and got size 2500 from a cache twice. Replayed heads between the two then counted for the present hour, and relays refused honest heads.

**Cause.** The first answer was ignored for being below the tip, but it used up the doubt that a first answer gets. The second was taken at its word, and dated every larger size as signed since.

**Fix.** After a start or a long silence, answers date nothing until one reaches the tip of that moment. That one is the first answer. This needs no header.

**What was rejected.** Ignoring every answer below the tip: a log whose checkpoint always lags behind its witness calls would never be dated.

**Cost.** While a checkpoint stays below that tip, the auditor's polls date nothing.

**Test.** `TestAnswersBelowTheTipThatAStartFoundDateNothing` (mirror).
