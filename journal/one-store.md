# One replicated store: the core

**Problem.** Homes' copies, safes and settled copies each have their own refill, and their own idea of "restored". `internal/shared/replica` is to replace them. **No node uses it yet.**

## Finding differences

A holder asks each peer for one summary of the shards that they share, which is left out if it has not changed. For a shard that differs it gets 256 buckets' digests.
For buckets that differ it sends the digests of its own records, and gets the rest in pages of 1 MiB. An empty disk sends none, and so reads a plain stream.

| Not chosen, nor built | Why |
|---|---|
| Digests as a XOR or sum, kept up on each write | A log can sign heads that cancel out, and so hide a difference. |
| Stored digests | They can disagree with the disk. Reading them anew costs 6 to 8 s at a start with five million records. |
| Numbered writes and cursors | An old backup uses numbers twice, which needs a second mechanism. |
| Pushing, as homes do | A new disk gets everything from each peer, unless they take turns. A puller lets one peer at a time fill a shard. |

Five million records of 356 bytes in 64 shards, on Pebble, through CBOR but no socket. Two sources and the puller share three cores of an AMD EPYC, on a machine with other work.
`go test ./internal/shared/replica -run - -bench Refill -benchtime 1x -v -records 5000000`, three runs:

| | Time | On the wire |
|---|---|---|
| Making and writing the records, alone | 24.5, 18.5, 17.7 s | |
| New disk | 43.9, 34.1, 29.2 s | 1.03 times the records |
| Backup that lacks every hundredth | 28.7, 23.2, 21.1 s | 179 MB, of which 18 are records |
| Steady state, both peers | under 0.5 ms | 230 bytes |

That is 54 to 61% of the plain rate, **without signatures**. With one Ed25519 check each (`-signed`), a million records took 21.7 s against 3.0 s to write them.
So cores bound a real refill, and not the disk. `Verify` needs no lock for that reason; it runs on as many cores as there are peers.

## Complete

A holder has heard everyone who answers, among the present and previous holders. If some are silent, a complete one must vouch for it; or its own disk was complete, and it has heard half.
An auditor counts as someone, and so do f+1 relays. Thus liars can neither vouch nor hold a node up.

A quorum that must meet every write's quorum would be provable. It was not built: of eight holders two may lie, and a lost zone takes three, so nothing would get ready during an outage.
The price: an old backup cannot tell that it is one. If all that answer it are empty or old too, it is complete without what the silent ones have, until they return. Records at a stand-in do not hold a node up either.

## Letting go

Every present holder, an auditor among them, has said twice that it is complete and has all that the node has. A stand-in is only a node with a shard to let go: its question makes the holders pull from it.
One round is not enough (`TestAHolderThatLosesItsDiskAfterConfirmingStillFindsTheShard`). A liar that never confirms costs room, and no more.

## The check

`FuzzRandomFaultsAndEditions` runs 14 replicas beside one map, with late messages, partitions, restarts, new disks, backups, missed editions and a liar. About 800 fuzzed runs passed.
It passed at the first try, which proved little: of ten deliberate faults in the code it caught two, since seven holders hide most mistakes. The other eight fail scripted tests, three of which were missing until then.

## Wiring it in

1. **Record.** The key is a home's: spot, then `feed.Key`. Its first byte is the shard. The value is the time and an `entry.Body`, in one spelling.
2. **Merge** must be a true join, or digests never agree: signatures unite in a fixed order, the least of several under one key; a bridge beats none, and of two bridges a fixed order picks one.
   Take the later time, and let `Verify` answer `ErrNotYet` to one in the future. The earlier would let a relay get a head folded. A bridge from a relay may lead to a fork, so it needs its auditor's stamp.
3. **Verify** uses `d.Known()`; an unknown key is `ErrNotYet`. The limits on a relay's word under former keys become `HasRoom`. **Folded** is true only if this node has the hashes, or for a relay's oldest proven heads when its room is full.
4. **Edition** joins `d.Shards(Auditor)` and `d.Shards(Relay)`, with `Liars` from `Sizing().F`. `home.Of` then reads the table. A short form has no table, and the node is unready until it gets the whole.
   For an edition without places, deal one with `placement.Deal` and no `Last`: without zones that needs no secret. `sign` must then start from that table too.
5. **Driver.** One mutex; a loop for each of `Peers()`; `Prepare` between calls; `Fail` after a few silent seconds; a ban on any error but `ErrChanged`; `peer.Shares` on `Answer`; a longer pause after pulls that gain nothing.
   A head's first copies are still pushed, into `Put`. `Disk.Write` syncs under the lock, so gather writes before it.
6. **Readiness** is `Complete` for every held shard, and `Unheard` gives the `problem`. `restore`, `give`, `mend`, `turn`, `debts`, `neighbours`, `moves`, `refill`, `withheld` and the safe's review can go. Hashes keep their own way until they are records too, and so does `handover`.
7. **Migration.** `Put` a page of homes' copies, deposits or settled copies, then delete that page. A kill between the two repeats a merge. Do not pull before it ends.
   Former holders that the table does not name act as stand-ins, which nobody waits for. So for the first table, add the holders by arcs to `Previous`; safes' keepers need that most.

**Expect trouble here.** `TestARelayOnANewDiskIsNotReadyWithoutItsCopiesWhileTheSoleAuditorIsDown` and its neighbour assert a wait that ends now, since relays refill each other.
Feeds, counts and the search for rivals need to hear of pulled records: hook `Disk.Write`. A relay with no room for unproven heads stays incomplete. Two editions under one serial look alike to `Reply.Serial`.
