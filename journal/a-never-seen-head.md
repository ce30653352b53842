# What a never-seen head costs at its home

**Problem.** In a cold network at full size, auditors took 2.5 to 3 ms of each hand-in, and asked the logs for 14,000 tiles a second. Real logs allow 75 to 3,000.
In a profile of nine cold auditors, tiles and the paths through them were 30% of the CPU and a quarter of the garbage.

## The floor

A head's proof needs the tile of level 0 that its size divides, and the tile of level 1 above that. The few tiles above those are kept.
Only the head's home needs the first. The second covers the ranges of up to 256 homes.

These counts are of a model of the standard traffic, for seconds 15 to 75 of a cold network. Its sum at full size agrees with the measured 14,000.

| A second | 12 auditors, 2,000 hand-ins | 80 auditors, 11,000 |
|---|---|---|
| Never-seen heads | 2,500 | 9,300 |
| Tiles of level 0 | 2,200 | 8,100 |
| Tiles of level 1, as fetched | 1,100 | 6,100 |
| Tiles of level 1, if each were fetched once | 270 | 130 |

So the floor is 0.9 requests for a head, against 1.5, and each tile takes 255 hashes. Nothing in a path can be left unhashed. On this machine that is about 40 µs a tile, beside
about 25 µs of system calls and three signature checks of 16 µs. The first home builds a proof once, and the other two only check it.

## Requests

| Option | Requests saved at full size | Why |
|---|---|---|
| **While a log limits the rate, one auditor fetches each tile of level 1 and lends it** (8bf050dd) | up to 42% | Chosen. That is when requests count. |
| Always lend | 42% | Not built. A call costs more than a request, and adds a trip between zones to most old forks. |
| Homes by 65,536 sizes | 42% | Not built. It moves every stored record, and gives ten minutes of the busiest log to one home. |
| Of a head's three homes, let the tile of level 1 choose the one that asks | 8 to 16%, by a rough estimate | Not built. Each shard's copies would come from three homes, in three times as many frames. |
| Every auditor takes all tiles of level 1 in bulk | 43% | Not built. That is 320 MB for each. |

In `TestUnderALimitAuditorsShareTheTilesOfLevelOne`, three auditors with ten requests a second each ask about 900 sizes. They took 64 s and 900 tiles of level 1, and now take 43 to 44 s and 320 to 332 (three runs each).
Under a limit the two tiles are fetched in turn, or a head that got no turn would still use up its lender's. Logs without a limit get as many requests as before.

## CPU and garbage

Seven relays and nine auditors ran at 500 hand-ins a second, on four cores of a busy machine. The figures are from 15 s of all auditors' profiles, which have 9 to 11 s in all. The versions ran in turn, twice each.

| Change | Part | Before | After |
|---|---|---|---|
| Answers are read into buffers that are used again (565da5e1) | all allocation | 1,515 and 1,393 MB | 1,356 and 1,391 MB |
| | requests | 1.71 and 1.48 s | 1.61 and 1.66 s |
| A request without TLS stays in its caller's goroutine (3d200151, reverted) | requests | 1.61 and 1.66 s | 1.21 and 1.33 s |
| A question's goroutines grow their stacks in one step (0d50c611) | growing stacks | 0.22 and 0.38 s | 0.07 and 0.13 s |

The totals of the first row are within the noise, but its own part is not: the function that reads an answer allocated 12.5% of all bytes, and now 2.7%.
**The second was reverted.** It saved 0.3 to 0.4 s, or 3 to 4% of an auditor's CPU, for 180 lines, and only with logs that are served over plain HTTP. Only the rig's are.
With HTTPS, one HTTP/2 connection is kinder to a log than a hundred handshakes. The two changes that stay save about 2%.

## Signatures

They are 11% of a cold auditor and 20% of a cold relay. The guess was that wider tables, with 64 to 84 additions in place of 128, would save a third. They lose to the memory (42b2eeec; six keys, three runs):

| Table | Warm caches, µs | With 2 MiB of other work after each four checks |
|---|---|---|
| **curve25519-voi's, 40 KB a key** | 16.1 to 16.6 | 16.7 to 17.4 |
| Its general addition, 220 KB a key | 18.5 to 24.3 | 26.1 to 27.4 |
| A mixed addition on `edwards25519/field`, 165 KB a key | 15.2 to 18.8 | 20.1 to 24.7 |
| The same, 490 KB a key | 16.2 to 28.7 | 22.6 to 29.4 |

Opening an Ed25519 head takes four allocations and 448 bytes, under 3% of any role's garbage, so `head` is unchanged.

## Forks ahead of the log

Such a head waited for a poll: 0.28 s among 80 auditors, and 0.7 s among four. [An earlier try](the-sparse-road.md#a-head-ahead-of-its-log) failed because honest heads had used up the one extra poll.
Now a head that is larger than all that any auditor has polled gets a request of its own for the checkpoint, with no tiles (5fb141c8). Honest heads are seldom that new. If the answer is smaller, the head is published as unresolved.

| Until the first auditor holds it, in the sparse road's test, two runs | Half | 90% | Last |
|---|---|---|---|
| Ahead of the log, before | 1.02, 1.02 s | 1.32, 1.32 | 2.20, 2.34 |
| Ahead of the log, now | 0.76, 0.80 | 1.06, 1.12 | 1.90, 1.96 |
| Old forks in the same runs | 0.70 to 0.76 | 0.98 to 1.02 | 1.78 to 1.88 |

That log answers at once. A real one adds its round trip. An honest head that is ahead of a stale cache becomes public as unresolved a little sooner than before.

## Ways of moving hashes

`mirror.outlived` now travels with the tip, unhung pages are read in one loop, and five ways of asking several auditors at once are `peer.Gather`. With the lending, the mirror has as many methods as before.

One larger merge was designed and not made: a single walk in which the sender picks the old tiles of the caller's ranges, in place of `mirror.crumbs` and the ends of tiles. It would save about 110 lines.
But only the caller knows which tiles it has whole, so each restart would copy those again, at 1,000 a second. `mirror.unhung` and the archives carry hashes that hang from no tip, so no verified subtree can stand in for them.

## What stands in the way

Of a cold auditor's CPU, requests are about 16%, of which the kernel has under a third. Hashing tiles is 8%, the spool 4%, paths 3% and signatures 9%.
Hashing sixteen nodes at once would save most of the 8%, but takes assembly of our own.

## Taken out again

The request for a checkpoint at a head above all polls (5fb141c8) was reverted. With it, `TestHeadsAboveAStaleCheckpointGetTheirVerdicts` missed its 5 s in 13 of 32 runs, against none of 32 before it and none of 60 after the revert. Why was not traced.
So forks ahead of their log take a quarter of a second longer than others again.
