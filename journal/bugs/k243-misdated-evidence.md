# K243: evidence dated in the year -1 ended all alerts

**Found by** an independent test with one lying relay. It gave a restarting auditor true evidence with that date. Fork alerts ended for all logs, `/v1/status` was an empty 200, and restarts did not help.

**Causes.** A node that catches up took a relay's date with no lower bound. JSON has no such year, so the alert's encoding panicked. A deferred wait for other goroutines then held the panic back for good, while the node said ready. `WriteJSON` dropped the same error.

**Fix.** A date before 1970 from any peer counts as now, and a stored one reads as 1970, so a disk that has one recovers. `WriteJSON` encodes first, and answers 500 if it cannot.
About fifty functions had such a deferred wait. All now defer `must.Wait`, which lets a panic through.

**Cost.** None measured. A piece that was stored with such a date keeps a `first_seen` of 1970.

**Tests.** `TestEvidenceOfAnyDateCanBeShown`, `TestAnAnswerThatCannotBeEncodedIsAnError` (ledger), `TestADeferredWaitHoldsBackNoPanic` (must). The rig's `misdate-evidence` shows it on real processes.

**Left.** A node that catches up still takes one relay's word for any date between 1970 and now, so a liar can falsify `first_seen`. A fix would keep the piece at once and then ask several nodes for its date, as auditors do for the pieces that they make.
It was not tried. `TestOneRelayCannotBackdateEvidenceAtANodeThatCatchesUp` (ledger) is expected to fail.
