# K243: evidence dated in the year -1 ended all alerts

**Found by** an independent test with one lying relay. It gave a restarting auditor true evidence with that date. Fork alerts ended for all logs, `/v1/status` was an empty 200, and restarts did not help.

**Causes.** A node that catches up took a relay's date with no lower bound. JSON has no such year, so the alert's encoding panicked. A deferred wait for other goroutines then held the panic back for good, while the node said ready. `WriteJSON` dropped the same error.

**Fix.** A date before 1970 from any peer counts as now, and a stored one reads as 1970, so a disk that has one recovers. `WriteJSON` encodes first, and answers 500 if it cannot.
About fifty functions had such a deferred wait. All now defer `must.Wait`, which lets a panic through.

**Cost.** None measured. A piece that was stored with such a date keeps a `first_seen` of 1970.

**Tests.** `TestEvidenceOfAnyDateCanBeShown`, `TestAnAnswerThatCannotBeEncodedIsAnError` (ledger), `TestADeferredWaitHoldsBackNoPanic` (must). The rig's `misdate-evidence` shows it on real processes.

## A liar could still backdate

A node that caught up took one relay's word for any date since 1970.

**Fix.** That word now says only that the piece is older than this run. The node keeps the piece at once, and asks the auditors and its 15 relays for the date (`ledger/dates.go`).
It takes the earliest that an auditor gives, or that more than f, and more than a third, of the relays bear out. This replaces the auditors' own [search for dates](f10-forks-listed-again.md), and relays do it too.

**Cost.** The method `ledger.dates`: a few calls to each of those nodes at a start, for each 1,024 pieces in doubt. Until they answer, the piece shows the time of the start.
Earlier releases refuse the method, so that lasts until some are upgraded. A date that only a third of the relays still have is lost.

**Left.** Evidence of a removed log still takes a relay's date. It shows only if the log is listed again. `TestOneRelayCannotBackdateTheEvidenceOfARemovedLog` (ledger) is expected to fail.

**Tests.** `TestOneRelayCannotBackdateEvidenceAtANodeThatCatchesUp`, `TestAPieceTakesTheDateThatEnoughRelaysBearOut` (ledger), `TestOneRelaysDateDoesNotCountAtANewDisk` (sim). On real processes, the rig's `misdate-evidence-control` no longer dates a fork in 2020.
