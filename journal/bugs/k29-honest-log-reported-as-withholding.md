# K29: an honest log was reported as withholding

**Found by** an independent test of the auditor (`auditor/outage`, `record/outage-over`), and one of the kinds of log.

**How it showed.** After an outage shorter than the limit; under a rate limit; when retired, pruned or redirected; and when a partial tile's address gave the full tile.

**Cause.** The auditor's own pauses counted against the log, and a tile had to have exactly the width asked for.

**Fix.** The redesign counts only failed questions. Two cases were left. A stalled mirror still passed the limit during its own pause; it now tries once more just before. A tile may now be wider than asked, since its hashes are verified anyway.

**What failed.** Counting a stall only up to its last try made the mirror's health show too short a time.

**Cost.** One more request in a stall.

**Tests.** `TestTilesThatComeBackInTimeAreNotWithheld` (sim) and `TestAPartialTilesAddressMayGiveTheFullTile` (source), which failed until now; `TestOnlyLastingFailureIsWithholding` (judge), `TestReplaysDoNotGetALogWithARateLimitReported`, `TestARetiredOrPrunedLogIsNotReported` (sim), `TestTilesMayBeOnAnotherHost` (source).
