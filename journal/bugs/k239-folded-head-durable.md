# K239: a folded head is acknowledged, and stored nowhere

**Fixed. Found by** a test of a584703 on real processes.

**How it showed.** A head is public, grows old, and is folded by every node. A client hands it in, and gets `durable`. No relay lists it and no auditor finds it, then or later. A relay that has restarted stores it again.

**Cause.** `public.Settled` (relay/public.go) trusts the table of settled heads, which folding never clears.

**Fix.** [K170's recount](k170-settled-without-copies.md) looks for the head on this relay's disk too. The table still spares the signature check.
Clearing the table was the first plan. It would have missed neighbours that fold before this relay does.

**Tests.** `TestAFoldedHeadThatIsAcknowledgedIsStoredAgain` (sim), `TestARecountSeesEachKindOfLossAtOnce` (feed).
