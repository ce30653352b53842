# K30: a tagging log was not caught

**Found by** an independent test of the auditor (`auditor/witness-tags`), and runs under load.

**How it showed.** A log without a url had 1,000 heads cosigned and was not reported. Nor were tags ahead of the checkpoint, or backdated ones. A tag could become pollen.

**Cause.** Heads were dated only by polls.

**Fix.** The redesign also dates by signed times, counts past hours at homes, and takes pollen only from polled heads.

**What failed.** Still open, and `auditor/witness-tags` still fails: a log with no url and no signed times. Witness calls are not authenticated. Anyone who has an honest log's past heads and proofs can send the very same calls, so counting them lets anyone get that log reported. That was built: it caught the tagging log, and failed `TestAnHonestLogsPastReplayedAsWitnessCallsGetsItNotReported`, so it was not kept. Relays store at most the budget of its heads an hour, and one of those can become its pollen. Likewise nothing dates a tag without a signed time at a size from before the first poll.

**Cost.** None beyond the redesign's.

**Tests.** In sim: `TestBackdatedTagsStayAtTheirHomesAndAreReportedIfDated`, `TestTagsAheadOfTheLastCheckpointAreMarkedAndNeverBecomePollen`, `TestPollenIsNeverAHeadThatOnlyClientsBrought`. `TestTooManyWitnessCallsGetALogWithoutAURLReported` is expected to fail without signed times.
