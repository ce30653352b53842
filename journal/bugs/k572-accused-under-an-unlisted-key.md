# K572: a true head that is accused for want of a proof conflicts for good once its key is unlisted

**Partly fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** One round could not prove the public side of a fork. The log's key was then replaced, and all clients went on reporting a conflict.

**Cause.** No relay takes the head any more, so no round can prove it, unless a round proves the same tree.

**Fix.** The conflict also ends if a round proves another head against that very tree, as a quorum has cosigned it under the new key. JavaScript did so already.

**Still open** once the log has grown past that tree. Only a proof from the head's size can clear it.

| Option | Outcome |
|---|---|
| Hand the head in under its former key | Tried on real nodes. A relay answers `unknown-key`, with no proof and no ticket. |
| Let relays prove such heads | An old head is proven by its home, through the mix. That road would be open to heads that anybody can make. |
| End a conflict whose key is unlisted | A victim that has only had the news stores the same as this bystander, so this would bring back K72. |

**Meanwhile.** Keeping the old key in `keys` avoids it.

**Tests.** `TestATreeThatAQuorumCosignsUnderANewKeyConflictsNoMore` (client). `TestATrueHeadUnderAnUnlistedKeyConflictsNoMore` is expected to fail.
