# One replicated store

**Problem.** Homes' copies, safes and settled copies each had their own refill, and their own idea of "restored". `internal/shared/replica` replaces them.
The first four sections are about the core as it was first built. [Wiring it in](#wiring-it-in) overturned some of that.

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

| The plan | What was built, and why |
|---|---|
| Digests are read anew for each changed bucket | Sums that follow each write. By calculation, with five million records each write would have read 300. A count beside the sum keeps heads that cancel out from hiding a plain lack. |
| Holders compare for ever | They greet, and compare only with cause. Busy holders always differ by the heads under way. |
| A merge picks one of two times and bridges | Digests cover only the signers, and whether there is a proof. Stored copies then need no migration, and stamps stay at relays. |
| A record that cannot be taken leaves a node incomplete | It only keeps the giver from letting go. One forgotten key would have kept every new disk unready. |
| Stand-ins are only nodes with a shard to let go | Simulations need lost copies made again, so a holder reports a lost one to its stand-in. At first any node appointed itself, and one that was cut off took on every shard. |
| Only present holders vouch | A previous one does until a present one can. Otherwise many relays that join without auditors never get ready. |
| A leaver needs every holder | After 100 refusals it passes by up to f relays. |
| Peers compare serials | They compare a hash of the holders. A hash of the edition kept a sole auditor under another keeper's signature unready. |
| Homes first, then relays | Relays first for a head without a proof, which was [Y6](bugs/y6-join-beside-dead-relays.md)'s cause. |

**What failed.**

- Only auditors could vouch for one of three auditors, since relays drop proven heads. A home that might be dead then kept the others unready. Now relays vouch, and only look-ups ask for more.
- An auditor gave a proof to any copy that its mirror could prove. With two auditors on unlinked branches, relays then dropped a head that one of them held as unresolved. Now it does so only for heads that a relay gave back.
- A missed push made the holder compare. With 60 relays at 2,000 hand-ins a second, pulls took 12% of saturated auditors and 6% of relays. Now the outbox sends just the missed records again, and a stand-in waits for calm.
  `TestAHomeThatIsTooSlowForPushesGetsThemLaterAndNobodyCompares` covers that; the gain at that load was not measured by itself.
- The first holder of each set did all its judging: one of eight auditors led 96 shards, and now leads 32.
- An independent test found [further gaps](store-gaps.md), and [void stamps](bugs/st1-void-stamps.md).

Not solved: a backup cannot tell that it is one. Without "its own disk and half", a network that restarts beside one dead auditor would have no complete holder in that auditor's shards.

## Cost

Each old head is now verified and written at 3+f relays too. 60 relays, 12 auditors, 14 logs and 200 hand-ins a second for 24 s, on six nearly saturated cores with stores in memory, before the outbox resent anything:

| | Median relay, % of a core | Median auditor | CPU ms a hand-in | Syncs a hand-in |
|---|---|---|---|---|
| fa74eb9 | 3.1, 3.2 | 21.8, 21.6 | not reported | not reported |
| the new road, the old store | 3.6 | 21.4 | 25.4, 25.5 | 12.5, 12.7 |
| and the one store | 4.1 | 19.8 | 25.7, 30.9 | 11.9, 10.8 |

The second run of both later rows still had heads out at its end, and its medians are left out. At 400 a second neither drained: 13.5 ms against 14.0, and once 68.6, which is unexplained.

`go test ./internal/shared/home -run - -bench Refill -benchtime 1x -v -heads 2000000`, one run: a new disk takes 40 s, or 50,000 signed heads a second, and a restart 9 s.
The three auditors share six cores, the stores are in memory, there is no socket, and the bridges are empty.

## Size, and the hashes

`home` went from 3,438 lines to 2,985, and `replica` from 811 to 1,027. So the code that runs has grown by 570 lines: it is **not smaller**.
It does more (proven heads at relays, zones, progress), and one rule for completeness replaces those for auditors, spare relays and safes.

The hashes should not follow. Their own way takes about 860 lines: `home/hashes.go` 363, and the mirror's archives 201, crumbs 186 and refill 109.
A hash does not verify itself: it means something only under a tip, and auditors may follow different branches. As records they would need a bridge each, which is the copy that folding removes.
For the same reason `fold` still asks auditors to vouch before a relay drops a settled head. Settled heads that need copies are ordinary records.
