# K35: a new fork raised no alert

**Found by** an independent test of the operator's tools (`operator/alert_after_new_key`), and by reading the docs.

**How it showed.** A log forked, got a new key, and forked again over an hour later: no alert. Nor was there one for a second fork within
an episode, however long that lasted. An alert that its receiver refused for three days was not tried again until a restart.

**Cause.** Only a count of evidence above the stored one was news, but the count falls when a key leaves the directory. News within an episode
was noted as told. Attempts had a cap.

**Fix.** The stored record now says what the last alert told: the count, and a digest of the newest piece. Anything else is news, and raises
an alert as soon as the last is an hour old (`alert/forks.go`). The cap is gone. The runbook already verifies the alert's own evidence.

**What was rejected.** Storing the lower count: a node that is down while the key changes can come back to the same count.

**Cost.** A storm makes one alert an hour, not one in all. A fork whose second piece comes just after its alert makes another an hour later. A receiver
that acts on an alert and reports failure gets it every 15 minutes, under the same ID.

**Tests.** `TestAForkUnderALogsNewKeyRaisesAnAlert`, `TestAStormOfForksIsOneAlertAnHourAndLeavesNoForkUntold` and
`TestARefusedAlertHoldsUpNoOtherAndIsNeverGivenUp` (alert). The last two replace tests that required the old behaviour.
