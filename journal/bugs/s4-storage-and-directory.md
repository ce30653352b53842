# S4: with a failing storage, the JavaScript client dropped a head if it also needed a directory

**Found by** an independent test of the fixes to the clients.

**How it showed.** On a first visit with a full or unreadable storage, `add` threw and held nothing. With a full one, a new edition never came into use, so a head under a new key was refused.

**Cause.** A failed save of the directory counted as a failed fetch, a stored edition always beat the one in memory, and a first read had to succeed.

**Fix.** The client goes on in memory in all three cases, and throws the storage's error at the end. Of two editions the higher serial wins.

**Cost.** The stored state has one more member, `directory.serial`, which the last release ignores.

**Tests.** `TestJavaScriptHoldsAHeadThoughItCannotStoreTheDirectory` (test/clients).
