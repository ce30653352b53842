# K435: after a log's listed key changed, running nodes stopped listing proven forks

**Found by** an independent test of [K234's fix](k234-order-of-keys.md).

**How it showed.** Forked logs signed with two keys, and editions listed one and then the other. Nodes that had restarted in between left some pieces out of `/v1/forks` until their next restart.

**Cause**, by reading. The edition made a node forget a stored piece, until it had verified it again. Meanwhile another piece with the same key replaced it on the disk, and the loader noted the digest of the first.

**Fix.** A stored piece that verifies is taken in before another with its key is considered. So only one that does not verify is replaced.

**Cost.** Two reads of the store for each piece that is offered; not measured.

**Tests.** `TestAStoredPieceThatIsNotYetLoadedIsNotReplaced` (ledger).
