# K572: a true head that is accused for want of a proof conflicts for good once its key is unlisted

**Open. Found by** an independent test of the clients, on real processes.

**How it showed.** One round could not prove the public side of a fork. The log's key was then replaced, and all clients went on reporting a conflict.

**Cause.** No relay takes the head any more, so no round can prove it, unless a round proves the same tree.

**Fix.** None was tried. The client would have to ask for a proof of a tree that no listed key has signed.

**Meanwhile.** Keeping the old key in `keys` avoids it.

**Tests.** `TestATrueHeadUnderAnUnlistedKeyConflictsNoMore` (client) is expected to fail.
