# K416: two unusual logs are handled badly

**Fixed. Found by** a test of a584703 on real processes.

**How it showed.** A CT head that is signed with its log's listed ML-DSA key gets `unknown-key`, which misses the cause. `logs import` leaves out a log with `qpd 2147483647`.

**Cause.** An ML-DSA key counts only for notes, so no log has its ID. That rate gives a budget over the largest that a log may have.

**Fix.** The refusal names ML-DSA. Its reason stays `unknown-key`, since the sender is no forger. An imported budget is capped.

**Cost.** None.

**Tests.** `TestACTHeadUnderAListedMLDSAKeyIsNotCalledUnknown` (head), `TestALogWithTheLargestRateIsImported` (loglist).
