# K574: one JavaScript client's stuck storage holds up all others of the program (caused by K240's fix)

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** One client's `getItem` never resolves. Another, with its own storage, then never returns.

**Cause.** All clients take turns, since two storage objects may be one storage.

**Fix.** A read is given up after twelve timeouts, and counts as a failed storage. That loses nothing, since an unread storage is not written.

A write is given up likewise, but it may land later, over another client's heads, which is K240's loss. Nothing shows whether two objects are one storage.
So until it ends, no client of the program writes to a storage. Each goes on in memory, runs its rounds, and throws an error that says why.

**Cost.** Each read of the stuck client holds the others for a minute, and a stuck write does so once. A storage that needs over a minute now gives an error.
Other tabs still wait for the write, since it keeps the browser's lock.

**Tests.** `TestInJavaScriptAStuckStorageHoldsUpNoOtherClient` and `TestInJavaScriptALateWriteOverwritesNoHeadThatWasSaved` (test/clients).
