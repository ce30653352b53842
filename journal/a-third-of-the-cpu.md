# A third of the CPU, and what stands before a tenth

The parts and their own gains are in [custody's beat](custody-beat.md), [its files](custody-files.md), [waves](road-waves.md), [the way down](the-beat.md),
[auditors](old-heads-at-the-auditors.md), [the door](door-sockets.md), [the almanac](almanac.md) and [the runtime](runtime-trials.md). This file has the whole network, on a 32-core VM that ran nothing else.
The figures in [the docs](../docs/performance.md) are of c51fedf (`cold`), 62c6d8e (11,000 a second) and fac60b7 (one node).

| Code | Run, three times | `cpu_ms` | Frames | Syncs | Notes |
|---|---|---|---|---|---|
| 94fe855 | cold, 1,500 a second, 12 s | 10.3, 9.4, 9.3 | 25 | 7.7 | |
| f1b2738 | cold, 2,000, 15 s | 5.8, 4.3, 3.5 | 9 | 0.4 | The host took cores from the first two. |
| f1b2738 | cold, 8,000, 15 s | 27, 7.2, 2.9 | | | All fell behind. At best they wrote 73 KB a hand-in. |
| c51fedf | cold, 2,000, 40 s | 3.7, 3.0, 3.2 | 7.2 | 0.4 | |
| 198e4d7 | mature, 11,000, 12 s, stores in memory | 1.4, 1.2, 1.3 | 1.8 | 0.13 | Every run passed, with a worst fork of 1.3 s. |

## Where the rest goes

At f1b2738, signatures of heads took 15% of both roles' time. At relays half of that was for their copies in the store. System calls took 16% at auditors.
A cold hand-in still moves 28 KB between nodes and writes 44 KB. At 11,000 a second that is 480 MB/s, more than the one disk that these nodes share.

## 480 nodes on one machine

At 198e4d7 they took 35, 35 and 45 s to be ready, where 72 take 2. In a network of 240, handshakes were 25% of the relays' time at the start and 37% of the auditors', and a relay kept 270 descriptors.
At 3,000 hand-ins a second, two runs were cut off after 110 s. The third acknowledged 57% in time, and its worst fork took 16 s.
All three ran without `--drivers 4`, and the rig ran out of descriptors, so they do not show the product's limit. Tours and pledges have changed since.

## Never-seen heads became dearer

One relay takes 173 to 185 µs for each, against 102 to 140 at d59e502. 94fe855 was not measured, so the change that did it is not known.
In one profile, 24% went to `backlog.takeFromDisk`: the door acknowledges faster than the road answers, the backlog outgrows its memory, and each head is read back and verified again.
Another 6% went to the relay's copies in the store, which d59e502 did not have. Nothing has been tried yet.

## What is left at full size

These are shares of CPU profiles from networks of 480 nodes, with one run for each column. The auditors are a sample.

| | Cold, 11,000 a second | Cold peak | Mature peak |
|---|---|---|---|
| The busiest relay: cores in use | 0.85 of 1 | 3.8 of 8 | 3.4 of 8 |
| Checking heads | 17% | 15% | 6% |
| System calls | 13% | 17% | 18% |
| Reading the almanac, with its system calls | 5% | 13% | 23% |
| Auditors: checking heads | 11% | 11% | 12% |
| System calls | 16% | 10% | 11% |
| Besides | tiles, 13% | reviewing open heads, 16%; taking the feed, 14% | tiles, 11% |

At 11,000 a second the busiest relay is short of memory too. Over one stretch of 8 s its heap stood at 142 of 151 MB, it collected 2.4 times a second, and it said "retry" to 9% of hand-ins.
The collector took 12% of its time. Tickets held 34 of its 113 live MB, and 11 of those were the almanac's proofs, which the clients already had.
