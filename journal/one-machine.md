# Why 480 nodes collapse on one machine

`scenarios/full-hourly.toml` passes on 240 cores, and on 32 it acknowledged a ninth of its hand-ins. The guess was a cold start that
never ends. `perf record -a -g` over whole runs, summed by role, showed two such moments. With the changes below it passes on a quiet machine, and still collapses on a busy one.

Each figure is one run. Unless it is called quiet, other work took 2 to 8 of the 32 cores in all but the first. So runs show causes, and do not rank fixes.

## Where the cores go

| Phase, at `d4aba88` | Relays | Auditors | Attackers | Drivers | Idle |
|---|---|---|---|---|---|
| no clients yet | 7 | 2.3 | 0.7 | 1.2 | 20 |
| the first 24 s of clients | 22 | 4.4 | 1.7 | 2.3 | 0.5 |
| calm, under full load | 10 | 2.5 | 1.0 | 2.2 | 14 |
| the replay begins | 17 | 7.4 | 3.8 | 2.2 | 0.5 |
| collapsed | 22.5 | 4.8 | 1.6 | 2.8 | 0 |

The load itself fits twice. What fills the machine is old heads: 700 in the warm-up and about 3,000 in the replay, which all nodes
verify and store at once. Then feeds lag, current heads stay unsettled, and hand-ins need custody instead of a table. The kernel
takes 40% of a collapsed relay's time, much of it to clear fresh pages, which are slow in this VM.

## What fed it

| Loop | How it showed | Change |
|---|---|---|
| Custody took slow custodians for dead, and walked on round the ring. | Handshakes went from 1.4 to 4.8 cores. | `7ff291c` |
| The rig's clients waited 1 s, and the `client` package waits 5 s. | Four hand-ins in ten got no first answer. | They wait 5 s, or half of `ack_within`. |
| Once links were late, most auditors asked the log themselves. | Asking took 1.4 cores. | One question a second out of turn, while links come. |
| Streams were delivered one at a time, each with its own syncs. | Up to 15 stood in line, and auditors had evidence 5 s after the relays. | They wait only for keys that they share. |
| Auditors copied each other's paths to old heads again and again. | 11 of 16 mirrors were in a backfill at any moment. | A rest for each tile that closed no gap. |
| A relay drew new publishers four times a tick. | Inferred from the handshakes. | Once a tick (`cf2af1d`), and reverted: it made heads easier to link, for a gain that nobody had measured. |

A tile also took 17 KiB even if it held one path, and an attacker spent 256 hashes and a signature check on each replay.

## A slow start spent an hour's allowances

Two runs lost forks that were weeks old. Both causes are inferred from the record and the code, and would hold on any hardware
that is slow for a few seconds.

- Honest clients spent a busy relay's 512 old heads in the warm-up. A fork then queued behind the attackers' heads, at one in 7 s.
- While feeds lagged, publishers spent their quotas on copies of the same 700 heads. 13 of 30 old forks never got out.

Both allowances now go at a pace: a quarter at once, and a quarter in each 32 s. A collapse of minutes still spends them, and
[a trickle follows](old-forks-and-the-throttle.md#after-a-stall).

## Results

| Code | Other work, in cores | Acknowledged | Their p99 | Exposure |
|---|---|---|---|---|
| `d4aba88`, with a 40 s duration | under 1, briefly 3 | 70% | 33 s | some never |
| `2727ba2` | 0.4 to 5 | all | 3.2 s | 27 s, and one fork lost |
| `b0ccc62` | 3 to 5 | all | 0.8 s | 75 s, and 13 lost |
| all of the above, two runs | 4 to 8 | 59% and 90% | 60 and 44 s | 96 and 87 s, and one lost |

The last two collapsed in the warm-up, before any attack. It was the other work: on a quiet machine the same changes pass.

| Quiet, three seeds each | Worst fork |
|---|---|
| `2727ba2` | 21.2, 15.2, 41.9 s |
| `ce81149`, the same seeds | 6.9, 6.8, 6.8 s |
| `870cac7` | 5.3, 5.9, 8.3 s |
| `26c37c5` | 5.9, 5.5, 5.6 s |

Not all of the gain since the first collapse is the product's: the rig's clients now wait longer, and its nodes run at nice 5.
With 110 relays, 22 auditors and 10 attackers on 8 cores, the streams, publishers and pace together took the median fork from 4.4 to
2.6 s and the worst from 9.3 to 6.5 s. With later code and busier neighbouring cores, the same scenario gave 8.7 and 18 s at worst.

## What did not help

Pacing an auditor's intake of a flood at 100 entries a second gave a worst fork of 45 s against 18 s, in one pair of runs.

Next would be the warm-up: a relay seals every hand-in of a head that is public and not yet settled.

## A slower host, or slower code?

After visits were spread evenly over the tour (7660652), `full-hourly` missed 10 s in every run. The profiles had no new hot spot, and the nodes took 4% more CPU.
I suspected the new tour: the old one made more than its share of visits in the warm-up, and so fewer during the attack. These are the worst forks, in seconds.

| | 1cf7aa1 | 5bd519f without 7660652 | 5bd519f |
|---|---|---|---|
| The usual VM, not strictly in turn | 12.5, 12.7 | 11.7, 14.9 | 17.9, 13.4, 34.7, 14.0 |
| A VM with the highest priority at its host, in turn | not run | 14.6, 6.9, 6.4 | 8.0, 7.2, 6.0 |

Hours earlier the usual VM had given 6.1 to 8.1 s, with nearly the code of the first column. So the host decides more than the change does, and the change stayed. A small loss is
not excluded: in the second row the host withheld less time with every run, and 5bd519f always ran second.

One run of `full-random-faults` on the usual VM stayed saturated to its end, and the busiest relay never caught up. With the same seed 1cf7aa1 did far worse, and acknowledged 13% of the hand-ins
against 99.98% (one run each, an hour apart). So that is not new. [The causes](recovery-from-saturation.md) were found later.
