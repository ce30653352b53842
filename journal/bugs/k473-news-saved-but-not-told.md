# K473: news that was saved but never told silenced a distrust

**Fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** A round saved evidence and was cut short in its wait. The log was then distrusted, and no later round gave an error.

**Cause.** Saved evidence counted as told.

**Fix.** The write that saves the first evidence against a log in use adds the log to `untold`. The last write of a round takes it out, unless the log is distrusted by then.

**Cost.** A state has the member `untold` during that wait too; see K389.

**Tests.** `TestADistrustIsToldIfNewsOfTheForkWasOnlySaved` (client). The JavaScript client was checked on real processes only.
