# K239: a folded head is acknowledged, and stored nowhere

**Open. Found by** a test of a584703 on real processes.

**How it showed.** A head is public, grows old, and is folded by every node. A client hands it in, and gets `durable`. No relay lists it and no auditor finds it, then or later. A relay that has restarted stores it again.

**Cause.** `public.Settled` (relay/public.go) trusts the table of settled heads, which folding never clears.

**Tried.** [K170's recount](k170-settled-without-copies.md) fixed it, and was backed out.

**A fix to try.** Mend that, or take a head out of the table when the relay folds it. The door reads that table too.

**Tests.** `TestAFoldedHeadThatIsAcknowledgedIsStoredAgain` (sim) is expected to fail.
