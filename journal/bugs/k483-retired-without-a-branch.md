# K483: a retired log whose tip a pin had overruled kept all auditors unready

**Found by** an independent test of [K430's fix](k430-pin-from-before-a-theft.md). It was never released.

**How it showed.** After a theft, the keeper replaced a log's key, pinned a true checkpoint, and retired the log. Restarted, all auditors were unready, and asked for the log to be retired.

**Cause.** An auditor with no branch waited for the log to link the hashes that it had set aside, even if the log had ended.

**Fix.** It does not wait for a retired log.

**Cost.** Those hashes stay aside on the disk, and do not go to a new one. Readiness no longer warns of that.

**Test.** `TestAuditorsAreReadyAfterAPinHasOverruledARetiredLogsTip` (sim).
