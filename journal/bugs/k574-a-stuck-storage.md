# K574: one JavaScript client's stuck storage holds up all others of the program (caused by K240's fix)

**Partly fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** One client's `getItem` never resolves. Another, with its own storage, then never returns.

**Cause.** All clients take turns, since two storage objects may be one storage.

**Fix.** A read is given up after twelve timeouts, and counts as a failed storage. That loses nothing, since an unread storage is not written.

**Still open** for a write that never ends. It might land later, over another client's heads, which is K240's loss. Nothing shows whether two objects are one storage.

**Cost.** Each step of the stuck client holds the others for a minute. A storage that needs over a minute for a read now gives an error.

**Tests.** `TestInJavaScriptAStuckStorageHoldsUpNoOtherClient` (test/clients), whose second half is expected to fail.
