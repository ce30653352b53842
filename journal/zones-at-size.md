# Zones and editions with 60 relays and 12 auditors

**Problem.** `scenarios/zones/` had [passed only when cut down](large-editions.md#on-real-processes), and three scenarios had been eased.

All runs are real processes with stores on a disk, on eight cores of an AMD EPYC whose other cores had other work. One run each, with seed 1.

## At a lower rate

Only `rate` differs from the files, which have 2,000. Here it is 600. No acknowledged head was lost, and each old head ended at three auditors and at least four honest relays.

| Scenario | Verdict | Forks | Median | Worst | Worst after an outage | Acknowledged in 5 s |
|---|---|---|---|---|---|---|
| `zone-lost` | pass | 61 | 1.2 s | 13.5 s | | 99.0% |
| `zones-in-turn` | pass | 87 | 1.5 s | 14.4 s | 8.2 s | 99.5% |
| `zone-replaced` | pass | 61 | 1.7 s | 14.6 s | 15.5 s | 99.96% |
| `third-replaced` | pass, barely | 81 | 3.8 s | 27.4 s | 29.7 s | 99.94% |
| `all-rekeyed`, before [K158](bugs/k158-dead-key.md)'s fix | **fail** | 140 | 1.8 s | 29.4 s | | 98.5% |
| `all-rekeyed` | pass | 140 | 1.3 s | 8.7 s | | 100% |
| `auditor-joins` | pass; 1.09 even shares moved | 60 | 0.9 s | 4.4 s | 4.7 s | 100% |

In `third-replaced`, the five slowest forks came just after the edition, and all got out at one moment. The cause was not traced.

## At higher rates

`auditor-joins` at 2,000 acknowledged every hand-in within 2 s until its edition, and then **failed**. The cores were full, and the rig itself ran up to 18 s late.
60% were acknowledged in time, the worst fork took 66 s, and 54 relays' roll calls had no answer 99 s later. No checked head was lost, and 1.27 even shares moved.
Whether the nodes or only the rig failed to recover is not known. A run of `zone-replaced` at 2,000 also filled the cores, and was stopped.

`third-replaced` at 1,000 **failed** from its edition on, when 96 nodes ran. 26% were acknowledged in time, 42 forks were late, and a hand-in cost 24 ms of CPU, against 6 in `zones-in-turn`.
It had not drained two minutes after the load ended: some acknowledged heads and a fork were at no auditor, so their survival is undecided.
So an edition can push a network without spare CPU into an overload that outlasts it. The cause is not known.
The runs at 2,000 on 32 cores are in [performance](../docs/performance.md#sixty-relays-and-twelve-auditors).

## The small scenarios

Both have 150 hand-ins a second again. Each passed eight runs of eight on two cores, and two of two before K158's fix.

| Scenario | Worst fork of a run |
|---|---|
| `two-cores/large-editions` | 3.3 to 5.5 s |
| `two-cores/zones-in-turn` | 7.3 to 9.3 s |

By mistake, two more runs of each shared their cores with a saturated network of 73 processes. `zones-in-turn` passed, and `large-editions` failed twice. Neither cause is mended:

- The rig saw no relay take an edition, though they had it: it counts the answer 409, "not newer", as a failure.
- A victim got `retry`, its relay switched keys 2 s later, and the fork never came out. The checker excuses an unacknowledged head after a crash, but knows nothing of a switch.
  The switch could instead wait for such heads.

## Five million heads

A variant of `BenchmarkRefill` (e2e) that keeps its stores between runs, in memory. Its relays start with a floor that leaves them the newest hundredth of the heads.
The bound is how many signatures and proofs the cores check when they do nothing else: 30,000 a second for each.

| The auditor has | Forks served after | Worst exposure | Refill | Heads a second | Of the bound | Cores used |
|---|---|---|---|---|---|---|
| four cores of its own | 0.18 s | 1.5 s | 92 s | 54,600 | 46% | 3.7 |
| eight, shared with all other nodes | 0.05 s | 2.2 s | 74 s | 67,600 | 28% | 4.4 |
| the same, with up to four compactions at once (not kept) | 0.17 s | 1.3 s | 71 s | 70,800 | 29% | 5.3 |

**That misses the goal of half.** Signatures and proofs take 42% of the auditor's CPU, Pebble's flushes and compactions 19%, and the replica's locked part 9%. It used 530 MiB.
Only the compactions are large enough to close the gap alone. Giving Pebble whole sorted tables should avoid them, and was not tried.

Also seen:

- In the status, `heads` rises evenly, but `done` stays 0 until the last seconds, and nothing gives the total.
- While the third auditor is away, a relay without a floor fills its whole budget, and then goes on pulling heads that it has no room for. After four minutes it had done 26 shards of 256.
  That probably explains the benchmark's [18 minutes of waiting](mending-from-memory.md#five-million-heads).
