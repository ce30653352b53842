# K27: ready without knowing

**Found by** an independent review of the release.

**How it showed.** A wiped auditor with one stale peer said ready, with no forks. The status counted heads before they were written. A removed or unreachable node said ready for ever.

**Cause.** Any one peer's word was enough, and ready was decided once.

**Fix.** The redesign had [rules for whose word counts](../../docs/feeds.md#starting), counts after the sync, and a check that peers can call back. That check needed one call out to work,
so a node cut off both ways still said ready. It now says that it reaches no peer.

**Cost.** It takes 20 s or more to notice. The node still serves what it has, and a side of a partition that has two nodes stays ready.

**Tests.** `TestANodeThatIsCutOffFromAllIsNotReady`, `TestAWipedAuditorGivesNoAllClearOnTheWordOfAPeerThatMissedTheFork` and `TestARemovedNodeIsNotReady` (sim).
