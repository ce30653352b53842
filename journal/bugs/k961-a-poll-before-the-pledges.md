# K961: a restart could take back a report of withholding

**Fixed. Found by** `TestAStalledMirrorIsReportedAlsoAfterARestart` (sim), which failed once in the full CI, and then in 2 of 200 runs. On real processes, an independent test saw the report gone for up to 2 s before the fix, and kept through 17 of 17 restarts after it.

**How it showed.** A restarted auditor loaded its stall of over the limit, and dropped it at its first poll. Its count began again at zero.

**Cause.** A poll that comes before the auditor has read its pledges may not move the tip. It ended like one that is off the pledge, which is no fault of the log's and so ends a stall.

**Fix.** Such a poll has an error of its own, and leaves the stall as it is.

**Test.** `TestAPollBeforeThePledgesAreReadEndsNoStall` (mirror) fails each time without the fix. The simulation is unchanged.

**Cost.** If the log has relented meanwhile, the report stands until the pledges are read.

**Wrong guess.** That the stall had been saved [at exactly the limit](../stall-at-the-limit.md) again. On one core it never failed in 800 runs, which hid that it is a race.
