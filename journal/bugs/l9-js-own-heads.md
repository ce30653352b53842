# L9: the JavaScript client did not notice two of its own heads conflicting

**Found by** an independent test of the clients.

**Cause.** It only verified evidence that relays sent. The Go client also makes its own.

**Fix.** It compares held heads of one size with each other, and with the pollen.

**Cost.** None. Unlike Go it makes no evidence from a proof that fails; a relay that has such a proof sends the evidence itself.

**Tests.** `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (test/clients).
