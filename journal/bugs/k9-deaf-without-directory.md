# K9: a node that could not take a directory went deaf

**Found by** an independent test of the operator's tools (`operator/deaf_on_failed_save`, `operator/keeper_key_rolling`).

**How it showed.** With a full disk, or the old keeper's key, an auditor heard of no fork, said ready and logged nothing. In the redesign a sole auditor also kept the directory from the other relays.

**Cause.** Pages and blocks under a newer directory were dropped, so that no new log's heads would be skipped. The error went nowhere.

**Fix.** That rule is gone, since [skipped entries are now taken again](k8-relisted-log.md). The node logs the failure. It is unready if it cannot save a valid
directory, or an auditor publishes for a log that it lacks. A relay whose auditor stays behind tours, which spreads the directory.

**What was rejected.** Going unready whenever a peer claims a directory under another key: one liar, or the first operator to pin a new keeper, would take all nodes out of service.

**Cost.** Such a node polls once a second, and gets the directory each time.

**Test.** `TestAnAuditorThatCannotTakeADirectoryStillHearsForksAndSaysSo` (sim).
