# K351: one 429 with a long `Retry-After` got an honest log reported

**Found by** an independent test of the core, with real processes.

**How it showed.** A growing log turned away each auditor's first question, for 1.5 times `withholding`. They asked no more, as told, and then reported it.

**Cause.** The auditor's own silence during the pause counted as the log's.

**First fix.** While polls showed that the log grew, its last stated pause did not count. That left out an idle log, and one whose pause also stops the polls.
Until the pause ends, those look just like a log that turns every question away, which `TestALogThatAnswersEveryQuestionWithAPauseIsReported` wants reported in 12 minutes.

**Fix.** A wait counts only once the log refuses again, for questions and for a tip that lags. Eleven minutes into a longer pause, the auditor asks one question.
A refusal that names the same end as before does not count. Polls still keep to the whole pause.

**Cost.** A log that asked for an hour's pause gets a request from each auditor every 11 minutes. One that hides a proof behind a pause with a fixed end is reported after an hour,
and by calculation after three if it answers other questions; an idle one took ten minutes. Its fork is held at once.
An honest log is still reported if it refuses that question with the same number of seconds as before, or with an end that is over an hour away. Nothing tells it from one that withholds.

**Tests.** `TestOneLongPauseGetsNoGrowingLogReported`, `TestOneLongPauseGetsNoIdleLogReported`, `TestOneLongPauseThatAlsoStopsPollsGetsNoGrowingLogReported`, `TestOneLongPauseForTheTipsHashesGetsNoLogReported`,
`TestALogThatKeepsToTheEndOfItsPauseIsNotReported`, `TestAGrowingLogThatRenewsItsLongPauseIsReported` (sim). [Figures with real processes](../logs-under-load.md).
