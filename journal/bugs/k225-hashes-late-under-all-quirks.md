# K225: with all honest quirks at once, hashes can be over a minute late

**Open. Found by** `TestSurvivesHonestQuirks` (mirror), which failed in 11 of 6,000 runs of its case with all quirks.

**Cause.** Together the quirks spoil 70% of the log's answers, a third of them with a 429, which slows the auditor to one request a second. In two traced runs a poll then took 15 to 22 s to link the tip and fetch eight tiles. The tip was up to 50 s behind, and the tiles below it were still being fetched at the minute. Nothing is wrong or lost, only late.

**Wrong guess.** That the growing pauses between tries of a missing tile were the cause. With steady tries for a minute, 9 of 6,000 runs failed, and a withheld tile was asked for too often. That was undone.

**Tests.** That case is allowed to lack hashes at the minute, and must then have them a minute later.

## With the new pace

[It](../logs-under-load.md) first made this far worse. A tile that had failed once lost its place ahead of old heads, so that one bad tile would not slow all requests. Now it keeps that place for 30 s.

| | Runs | Late at the minute | Still late a minute later, which fails the test |
|---|---|---|---|
| 748c75c5 | 2,805 | 0 | 0 |
| only the first try goes ahead | 2,886 | 104 | 29 |
| tries go ahead for 30 s | 2,849 | 3 | 0 |
