# K51: a failing poll stayed on show, and never slowed down

**Found by** an independent test of the operator's tools (`operator/url_removed_report_sticks`).

**How it showed.** `poll_failing` stayed 1 after the log's url was removed. A lasting 404 was polled at full rate.

**Cause.** The last error was shown whether or not the log was still polled, and only some failures paused the poller.

**Fix.** The redesign shows no error for a log that is not polled, and pauses for a quarter of any outage.

**Cost.** The end of an outage is noticed up to five minutes late.

**Tests.** `TestALogWhoseURLIsRemovedHasNoFailingPoll` (sim), `TestLastingFailuresSlowThePolls` (mirror).
