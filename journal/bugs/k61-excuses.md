# K61: the checker excused broken promises

**Found by** a reading of the project's own tests and their history. [K58](k58-strictness.md) has what else was restored.

| It did not judge | Now | What stands |
|---|---|---|
| honest heads of a log that could be over its budget | They are under promise 1. | A head of a log that was really reported may never go up, if a published head covers it. That is how tags are kept back. |
| heads of a log that joins or leaves | They are under promise 1. | Those still on their way when the log leaves, and whether auditors keep the rest after that. |
| covered old heads | That excuse went with the redesign. | |
| a count of forks that halves after a lost disk | It may fall neither below half nor below the number of sizes that were proven. | Where a log split the auditors, to one. |
| a report of tagging that ends with a lost disk or a stepped clock | That fails the run. | No scenario in CI has both tags and such a fault. [K31](k31-reports-that-end.md) has the tests. |
| a relay that hangs without a fault | A roll call asks each relay to take a new head, each minute and at the end. | A hang that is over within a minute of the call. |

`excuses_test.go`, `TestRecovery` and `TestOnlyTheLossOfAllThreeHomesExcusesAnOldHead` (check) show each rule failing on a made-up record.

**What failed.** With no excuse at all for a reported log, `changes-and-tags` failed on tags that relays had rightly kept back.
