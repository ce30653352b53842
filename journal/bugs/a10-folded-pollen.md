# A10: relays folded away the pollen of an idle log

**Found by** an independent test of the core. **Fixed.**

**How it showed.** A log stood still and signed its tree again, as Rekor does. The relays restarted, and the window passed. After the next edition, no relay had pollen for the log, so no client could let a head of it go. All nodes were ready.

**Cause.** Folding spared one head of the newest tree: the first to come, or after a start the last by key. Auditors cosign the one that the log served them. The pollen lived on in memory until an edition or a restart.

**Fix.** A relay also spares its pollen. While it has none for a log, it spares every head of the newest tree. Sparing those always would let an idle log's heads pile up for good.

A relay that has already folded its pollen gets a new one when the log grows, or with a new disk.

**Cost.** One more head for each idle log.

**Test.** `TestThePollenOfAnIdleLogIsNotFolded` (sim).
