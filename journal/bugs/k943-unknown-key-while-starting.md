# K943: a relay that was catching up refused a valid head as `unknown-key`

**Fixed. Found by** an independent test of the operator's tools. Release a584703 has it too.

**How it showed.** A relay started on a new disk from an old directory file. Until it heard its peers, a head of a newer log got the final refusal, where others got `retry`.

**Cause.** Only heads that had been opened came to the check for having caught up.

**Fix.** Until the relay has caught up, `unknown-key` becomes `retry`. A relay that has caught up and then stays on an old directory is K216.

An independent test of the fix found that such heads still counted as bad, so a client that obeyed got 429. They no longer do; `TestHeadsThatAStartingRelayCannotKnowAreNoFlood` shows it.

**Cost.** A head of a log that really is unknown gets `retry` from a starting relay.

**Test.** `TestARelayThatHasNotCaughtUpCallsNoKeyUnknown` (internal/relay/intake).
