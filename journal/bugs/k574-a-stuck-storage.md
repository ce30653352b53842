# K574: one JavaScript client's stuck storage holds up all others of the program (caused by K240's fix)

**Open. Found by** an independent test of the clients, on real processes.

**How it showed.** One client's `getItem` never resolves. Another, with its own storage, then never returns.

**Cause.** All clients take turns, since two storage objects may be one storage.

**Fix.** None was tried. A timeout on the turn would bring K240's loss back, which is worse.

**Meanwhile.** A storage must end its own calls.

**Tests.** `TestInJavaScriptAStuckStorageHoldsUpNoOtherClient` (test/clients) is expected to fail.
