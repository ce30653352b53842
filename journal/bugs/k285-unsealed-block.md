# K285: after a power cut, the newest head reaches no relay

**Open. Found by** a test of a584703 on real processes.

**How it showed.** The only auditor loses power just as it lists a log's new head. It comes back ready, but no relay gets that head, and no client its proof. The log's next head becomes the pollen.

**Cause.** `announce` stores the head as polled and sent before its block is sealed. `resend` repeats only open heads and reports.

**A fix to try.** At each start, send the last heads of the main lane again too.

**Tests.** `TestTheNewestHeadReachesTheRelaysAfterAPowerCutAtItsAuditor` (sim) is expected to fail. It cuts the power at the write of the head's record. Two other moments showed nothing: the first write of the head's text, and within a millisecond of its listing.
