# K30: a tagging log was not caught

**Found by** an independent test of the auditor (`auditor/witness-tags`), and runs under load.

**How it showed.** A log without a url had 1,000 heads cosigned and was not reported. Nor were tags ahead of the checkpoint, or backdated ones. A tag could become pollen.

**Cause.** Heads were dated only by polls.

**Fix.** The redesign also dates by signed times, counts past hours at homes, and takes pollen only from polled heads.

**What failed.** This cannot be reported: a log with no url and no signed times. Witness calls are not authenticated. Anyone who has an honest log's past heads and proofs can send the very same calls, so counting them lets anyone get that log reported. That was built: it caught the tagging log, and failed `TestAnHonestLogsPastReplayedAsWitnessCallsGetsItNotReported`, so it was not kept. Relays store at most the budget of its heads an hour, and one of those can become its pollen. Likewise nothing dates a tag without a signed time at a size from before the first poll.

**Such a rate is now shown as `unknown`,** where it read "0 of 120". For a log that signs no times and that no poll dates, each auditor sees that alone. Backdated tags need a count:
homes tally each head that nothing places within two clock hours by the hour of its arrival. Past the budget, that is published as a finding which accuses nobody and refuses nothing, since anyone can cause it with a replay.
A count at each auditor alone was rejected: tags of neighbouring sizes share their homes, and the others would still have said `within-budget`.

**Cost.** One more mark for each undated old head, as a dated one has already; unmeasured. A new network shows a log without signed times as `unknown` while its clients still bring heads from before the first poll.

**Tests.** In sim: `TestBackdatedTagsStayAtTheirHomesAndAreReportedIfDated`, `TestTagsAheadOfTheLastCheckpointAreMarkedAndNeverBecomePollen`, `TestPollenIsNeverAHeadThatOnlyClientsBrought`. `TestALogWithoutAURLThatCallsTooOftenIsNeverWithinItsBudget`, `TestEveryNodeSaysHowWellTaggingIsKnown`.

**Expected to fail,** for what is left of K30: `TestALogThatTagsWithOldHeadsIsReported` (sim).

**False signed times** that were spread over past hours read as `within-budget`, since only vague heads counted for the hour of their arrival. Now every head does that is not current, and such a log reads `unknown`. The marked test demands that much. It costs one more mark for each old head, and an honest log reads `unknown` for an hour after a replay of more new old heads than its budget. Current and old heads are counted apart, so a log that splits its tags between them can have up to twice its budget.

**No rule can report the rest.** Take a run in which a log signs N tags now, at old sizes, with no times or with times that give no hour more than its budget. An honest log could have signed the same bytes at those times, each between two polls, and somebody could have kept them and hand them in now. Every node sees the same in both runs. So a report or a refusal of the first is one of the second, at any stranger's wish, which `TestReplayCannotHarmAnHonestLog` forbids.
