# K285: after a power cut, the newest head reaches no relay

**Found by** a test of a584703 on real processes.

**How it showed.** The only auditor loses power just as it lists a log's new head. It comes back ready, but no relay gets that head, and no client its proof. The log's next head becomes the pollen.

**Cause.** `announce` stores the head as polled and sent before its block is sealed. `resend` repeats only open heads and reports.

**Fix.** Each start sends again each log's eight largest proven heads of the main lane, and its eight largest polled ones. Announcing the first poll of each life would not do for a log that has gone dark.

**Cost.** Up to 16 heads for each log and start, which every relay fetches.

**Tests.** `TestTheNewestHeadReachesTheRelaysAfterAPowerCutAtItsAuditor` (sim). It cuts the power at the write of the head's record. Two other moments showed nothing: the first write of the head's text, and within a millisecond of its listing.
