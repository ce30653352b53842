# K159: on full cores, an edition starts an overload that outlasts it

**Open.** One of its loops is cut, and the overload still shows.

**Found by** [`zones/third-replaced`](../zones-at-size.md) at 1,000 hand-ins a second. It also shows with 32 relays and 8 auditors at 350 a second on three cores, and at fewer on slower ones.

**Cause of the part that is fixed.** A node verified pulled pages one at a time, unless it was refilling. That exception was meant for a new disk, but held for any serving node that gained a shard.
Such a node verified up to eight pages of each peer at once. All holders of a shard bring the same records, and a record is only skipped once it is stored, so it could be verified once for each holder.

**Fix.** A node that has been ready in this run keeps to one page at a time. Any other verifies one page of each shard at a time, and so still uses every core.

**Tests.** `TestAServingNodeThatGainsShardsVerifiesOnePageAtATime` and `TestANewDiskVerifiesOnePageOfEachShardAtATime` (home). They show the turns, and not the overload, which needs real cores.

**Cost.** Reasoned: a serving auditor verifies the shards that it gains on one core, so a large store moves more slowly.

**What failed.** This alone does not end the overload. Old and new code ran side by side on three cores each, which were full before the edition, and both acknowledged 15% of hand-ins in time.
At 100 hand-ins a second both passed, and both had all auditors ready about 28 s after the edition.
In another run of the new code at 250, receipts fell from about 700 a second to under 100 for 70 s after the edition. Pulling took 13% of the relays' CPU just after an edition, and no other job stood out.

## Two attempts in `Keep`

Neither was kept. All runs are of 1cbeb2b6, with 32 relays and 8 auditors on three cores, stores in memory, and counters added to `Keep`. The edition comes at second 20.
The machine was busy, and the cores' speed changed threefold between runs, so compare each run's first figure too. Without the counters, 150 and 250 hand-ins a second passed once each.

- **Late answers.** After 2 s other relays are asked, but the first one's answer still counts.
- **The lock.** Pulls wait in a line for the store's lock, and the work that a receipt waits for passes that line.

Each pair ran side by side. The figures are for each second.

| Hand-ins | Code | Receipts before | From second 23 to 50 | To 85 | Acknowledged from 23 to 85 | Proven heads that `Keep` gave up on |
|---|---|---|---|---|---|---|
| 450 | unchanged | 1,199 | 94 | 222 | 229 | 12 |
| | late answers | 865 | 56 | 174 | 118 | 18 |
| 350 | unchanged | 1,111 | 46 | 189 | 196 | 26 |
| | late answers | 1,110 | 198 | 201 | 219 | 5 |
| 300 | unchanged | 970 | 468 | 582 | 296 | 3 |
| | the lock | 690 | 106 | 138 | 134 | 1 |
| 300 | unchanged | 597 | 96 | 142 | 135 | 38 |
| | the lock | 547 | 126 | 150 | 165 | 1 |
| 300 | unchanged | 261 | 52 | 286 | 98 | 19 |
| | the lock | 278 | 158 | 147 | 104 | 2 |

Five more runs, one after another, got 78 and 68 receipts a second after the edition unchanged, and 164, 71 and 103 with the lock's change. In two of those three, `Keep` gave up as often as before.

**Wrong guess:** that `Keep` fails because it throws away relays' late answers. In the unchanged pairs at 350 and 450, at most 1.4 such pushes a second timed out, for 15 s, and hardly any head without a proof failed.
Receipts wait for the other auditors. Thirteen seconds after an edition, over 500 goroutines of pulls waited for the auditors' locks, and each push stood in line with them.
Passing that line probably saves some pushes, but the overload stays.

## With ten minutes to recover

One unchanged run at 350 went on for ten minutes after its load should have ended, since the rig's clients go on while it settles. Its cores were already too slow before the edition, so it does not tell whether a load that was sustained before drains.

- All 17 acknowledged forks reached every auditor that stayed, the last after 575 s. The rig was starved too, so that is an upper bound.
- **Promise 2 broke** for forks that were not acknowledged ([K48](k48-overload.md)): ten of 14 never came out, and one took 623 s.
- The backlog fell from 74,000 heads to about 22,000, and stayed there. The last auditor was ready about seven minutes after the edition.

**No test shows the overload.** The simulated clock charges nothing for CPU, and a run on real cores depends on their speed.

## After the overload's loops were cut

The same network at 350 hand-ins a second, with the rig on the same cores. On five cores one run passed, with a worst fork of 7.5 s; receipts stopped for about 5 s after the edition.
On three, which carry that load before the edition, they nearly stop for 10 to 25 s, and then stay at or below what comes in. So the bug is still there.

Pulls again stood in line for an auditor's lock, a hundred at a time, with pushes behind them. Letting only one pull into that line left backlogs of 16,400 and 14,200 heads half a minute after the edition, against 16,100 and 27,300. The stop stayed, so it was not kept.
Hundreds of heads also waited at a joining auditor for a poll, and may be the unresolved ones of those runs: nothing keeps heads from a home whose mirror has not begun.

## Why receipts stop

Two more runs of that network at 350 a second on three cores, which were four fifths busy before the edition. In the one that was counted, no auditor signed a receipt for over ten seconds, and half a minute later they signed 690 a second, of the 900 that came.

Dumps of the goroutines in the other, 4 and 10 s after the edition, show why. An old home had four batches under way, which is its limit, and eight pushes open: two for each, as many as there were joining auditors. So it gave no credit, for any shard.
The joining auditor had a tenth of a core, and a hundred goroutines in line for its store's lock. A push has no deadline while its peer answers anything, so no home passed it by.

Not built: to pass by an auditor whose pushes take far longer than the others'. The heads then go to a stand-in and come back later, which is more work on cores that are full. It needs a yardstick that a slowdown of all nodes does not trip.

## With segments

The same network at 350 a second on three cores, with the narrow waist and [copies in bulk](../copies-in-bulk.md), one run. The bug is still there.
Receipts fell from 860 a second to 58, 8 and 259 in the 30 s after the edition. They were at 1,300 a minute after it, and the backlog was falling. The worst fork took two minutes.

The store no longer shows in the relays' profiles. An auditor had a tenth of a core, and 160 goroutines of pulls in line for its lock. Opening an iterator for each bucket's listings took 18% of its profile, under that lock.
One scan now goes on through neighbouring buckets, which left 6%. Both profiles have only about 100 samples, and no whole run was made after that change.
Later dumps had 240 to 400 requests open to logs, which the starved rig serves, and a joining auditor had 175 heads waiting for its first poll. So the lock is one cause of three.

## Leads

- After the edition, relays' pulls take a quarter of their CPU, and auditors fall from 0.9 of a core to 0.4. The kernel then shares the cores evenly among 40 processes, which starves the auditors. Nodes with their own cores may behave quite differently.
- Five minutes later, auditors still spent 8% of their CPU on answering pulls. The rest of both profiles is flat.
- An independent test of the core once saw auditors unready for over 7 minutes after editions, on busy cores with round trips of 100 ms. That was not repeated.
  By the code, `copyCrumbs` makes one call at a time, for about 40 tiles, takes the same sparse tiles from each auditor in turn, and starts again from the top after any failure.
