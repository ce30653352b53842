# S9: a cleared storage hid a `ForkError`

**Found by** an independent test of the fixes to the clients.

**How it showed.** If the storage was cleared during a round, the JavaScript client verified evidence against its head and threw nothing.

**Cause.** The round judged by the fresh state alone.

**Fix.** A round that finds the count of rounds lower than it left it puts its own state back.

**Cost.** A storage that is cleared during a round gets that round's heads back.

**Test.** `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (test/clients).
