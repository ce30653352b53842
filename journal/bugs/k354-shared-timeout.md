# K354: at 16 kbit/s a client of 24 logs got no answer

**Fixed. Found by** an independent test of the core, on real processes.

**How it showed.** Every relay's answer broke off, in every round, so a victim was never told.

**Cause.** A request of 4 KiB and the first 8 KB of its answer shared one timeout.

**Fix.** In both clients the timeout starts anew when the answer begins.

**Cost.** A relay that stalls before and after its header takes two timeouts. The limit of 12 stays.

**Tests.** `TestAnAnswerDoesNotShareItsTimeoutWithTheRequest` (client). JavaScript's change has no test of its own.
