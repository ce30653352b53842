# K48: a failed sync ended in a fatal error of the runtime

**Found by** a test of a broken disk, and admitted in [store-and-transport.md](../store-and-transport.md). This is only that part of K48.

**How it showed.** `fatal error: sync: unlock of unlocked mutex` and status 2, in place of "the disk failed" and status 1.

**Cause.** If the sync that closes a full log fails, Pebble panics while it has released a lock that a deferred call releases again. No `recover` helps.

**Fix.** The store's files stop the node at the first failed write, sync or close, before Pebble sees the error (`kv/failstop.go`). Before, only
a full disk was caught there.

**Cost.** None known.

**Tests.** `TestASyncThatFailsAsTheLogChangesEndsTheProcessInOrder` (kv). `TestUnsyncedWritesToABrokenDiskEndTheProcess` no longer excuses the crash.
