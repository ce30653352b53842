# S9: a cleared storage hid a `ForkError`; a first `sign` took a source without its hand-over

**Found by** an independent test of the fixes to the clients.

**How it showed.** If the storage was cleared during a round, the JavaScript client verified evidence against its head and threw nothing. A new keeper could sign an edition that no node could read.

**Cause.** The round judged by the fresh state alone. The notes for a new keeper lacked the hand-over.

**Fix.** A round that finds the count of rounds lower than it left it puts its own state back. The notes have the first hand-over.

**Cost.** A storage that is cleared during a round gets that round's heads back.

**Tests.** `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (test/clients) and `TestTheFirstSignAfterAHandOverNeedsTheHandOverLine` (cli).
