# K738: the documented `verify` command saw only the first page of forks

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** With 400 pieces of another log in front, it found no fork of a forked log.

**Cause.** The example fetched `/v1/forks`, which has pages.

**Fix.** The manual and the help fetch `?brief=1`, which has a piece for each key of each log.

**Cost.** None.

**Tests.** None for the example. `TestALateForkUnderAnOldKeyHidesNoneUnderThePresentOne` (ledger) covers what it fetches.
