# K946: `logs import` passed over a policy's distrust of a known log

**Fixed. Found by** an independent test of the operator's tools.

**How it showed.** If `--base` had the log, the result trusted it and nothing was said, even with `--update`.

**Cause.** The comparison of a listed log with a known one left the mark out.

**Fix.** The mark is named like any other difference, and `--update` takes it. No list takes a mark away.

**Cost.** None.

**Test.** `TestAListsDistrustOfAKnownLogIsNamedOrTaken` (internal/command/loglist).
