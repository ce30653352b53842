# K28: an honest log was reported as tagging

**Found by** an independent test of the auditor (`auditor/stale`, `auditor/refold`, `record/folded-replay`).

**How it showed.** One stale answer to a first poll, or replays with a short `window`, got a log reported. An idle log that signed its tree again had heads refused.

**Cause.** The first poll dated every size between the stale head and the true one as signed just now. A folded head counted again.

**Fix.** The redesign counts each head once, and refuses none for its age. The first answer after a start or a long silence now dates nothing if it is below the tip. Its date is taken back if the next answer is further ahead than the hour's budget; while its signed time is old, that is the next larger answer. Without a signed time, the headers `Age`, `Date` and `Last-Modified` stand in for it. They need no signature, since a lie spares the log only that step, or ten minutes. A log that signs more than its `heads_per_hour`, as Tessera does at its default pace under the default of 120, is reported truly. A second key makes no new head.

A second stale answer of another size, as from several caches, still ended the doubt. Now every answer of the first ten minutes whose signed time or headers are old shares it, and all their dates are taken back together.

**What failed.** `auditor/stale` passed after the redesign, probably because three homes shared its heads; with one auditor the bug was still there. Ignoring every first poll, and dating a poll by its signed time, both broke the bounds that the mirror's tests set on dates. Still open: a log without signed times whose first two polls are both stale, and whose cache gives none of those headers. It answers byte for byte like one that stood still and then signed a burst of tags. By reading, so is a cache whose answers go on changing and stay old for over ten minutes, or that catches up in steps smaller than the budget.

**A cache that goes stale in mid-run** did the same, even with signed times. It stuck for three hours and then served one more old head, and a replay got a log at half its budget reported in 5 s.
An old answer that ends a standstill now shares the doubt of a first answer. The answer that takes a date back is always believed, or a slow log that backdates its heads would never be dated.

**What no rule can tell apart is now said.** A report names its finding: `excess-proven` by signed times, or `excess-suspected` by polls. Each stands by itself, so a later suspicion never replaces a proof.
Reporting only what is proven was rejected: a log without signed times could then tag freely. So a suspected log's covered heads are still refused, which costs their clients nothing but a newer head. Only what the log's own `url` serves can bring that about.

**What stays.** A suspected log is reported and refused, though only its cache and a replay were at work.
Dating a step from the last change of the answer, and not from the last poll, was considered. It would let a tagger stand still and then spend many hours' budgets at once, and a lagging cache that catches up would still be blamed.
No poll gives a sound earliest time of signing; that takes the log's own signed time.

Two ways to refuse less were run against the simulations of tagging:

| Way | The honest log behind its cache | A tagging log without signed times |
|---|---|---|
| Only proof refuses | is suspected, and not refused | is never refused: `TestTagsAreRefusedAndReported` fails for tags by size and by extension |
| Take every answer of unknown age for old | is not reported | is not even reported for a burst after the start: three tests fail |

Signing a time is the log's own choice, so the first would make refusal optional. Neither is in. The cache answers at the log's own `url`, so it is still only the log that gets itself refused.
A refused client gets its proof, and a fork still comes out.

**No design avoids it.** Take any run in which a log without signed times tags its clients with N heads of one history. An honest log could have signed the same N heads within its budget, long before,
behind a cache that serves its checkpoints that much later, while somebody replays the heads. Every node gets the same bytes at the same moments in both runs.
So a rule that ever refuses the first log refuses the second, and one that spares the second lets every log tag by leaving out the time.

**Cost.** Tags among the entries of that step, or of ten minutes of old answers, are dated only by their signed times.

**Tests.** `TestALogThatCallsEveryHeadOldIsDatedInTheEnd` (mirror). `TestAStaleFirstAnswerDatesNoHead`, `TestStaleFirstAnswersOfDifferentSizesDateNoHead`, `TestReplaysOfFoldedHeadsCountOnce`, `TestAnIdleLogThatSignsAgainIsNeitherRefusedNorReported` (sim). Also in sim: `TestACacheThatGoesStaleInMidRunGetsNoLogReported`, `TestALogWhoseCacheFeignsABurstIsOnlySuspectedAndItsClientsLoseNothing`, `TestEveryNodeSaysHowWellTaggingIsKnown`. `TestACacheThatStaysStaleGetsNoLogReported` is marked for what stays.

**Renewal.** Each further head of the crowded hour renewed the suspicion, so one replayed head an hour kept a log refused. Once the hour is past, that now takes a whole further budget (`TestOnlyAFurtherBudgetRenewsTheSuspicionOfAPastHour`, budget). Raising it only once was rejected: a tagger could then put all its tags into one spent hour.
