# K351: one 429 with a long `Retry-After` got an honest log reported

**Found by** an independent test of the core, with real processes.

**How it showed.** A growing log turned away each auditor's first question, for 1.5 times `withholding`. They asked no more, as told, and then reported it.

**Cause.** The auditor's own silence during the pause counted as the log's.

**Fix.** While polls show that the log grows, its last stated pause does not count. **Still open** for a log that no poll has shown to grow within `withholding`: an idle one, or one whose pause also stops the polls. Until the pause ends, that looks just like a log that turns every question away, which `TestALogThatAnswersEveryQuestionWithAPauseIsReported` wants reported before then. Only a request during the pause could tell them apart, and the log has asked for none.

**Cost.** A growing log that hides a proof behind pauses is reported later by one pause, at most an hour.

**Tests.** `TestOneLongPauseGetsNoGrowingLogReported`, `TestAGrowingLogThatRenewsItsLongPauseIsReported`; `TestOneLongPauseGetsNoIdleLogReported` and `TestOneLongPauseThatAlsoStopsPollsGetsNoGrowingLogReported` are expected to fail (sim).

**The ways left** each break something else. Excusing the first pause of an idle log too lets a forking log be unreported for an hour, where its test allows 12 minutes. Asking once during the pause ignores `Retry-After`, which `TestPausesWhenAsked` forbids. Excusing only pauses of up to two minutes would pass the marked tests, and change nothing under the default of ten minutes. None was built.
