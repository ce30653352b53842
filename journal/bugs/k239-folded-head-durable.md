# K239: a folded head was acknowledged, and stored nowhere

**Fixed. Found by** a test of a584703 on real processes.

**How it showed.** A head was public, grew old, and was folded by every node. A client handed it in, and got `durable`. No relay listed it and no auditor found it, then or later.

**Cause.** `public.Settled` (relay/public.go) trusts the table of settled heads, which folding never clears.

**Fix.** [K170's recount](k170-settled-without-copies.md) looks the head up in the relay's own store, and learns which heads its neighbours have folded. A head that lacks copies is sealed and goes up. The table still spares it the signature check.

**Tests.** `TestAFoldedHeadThatIsAcknowledgedIsStoredAgain` (sim), `TestARecountSeesEachKindOfLossAtOnce` (feed).
