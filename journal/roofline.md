# What a head costs, and what it must cost

All rates are from `costbench`, 12 s a row, on a 32-core AMD EPYC VM that ran nothing else. Old and new code ran in turn. The old commit is not in the history, so its figures cannot be repeated; 731bd34 records them.

## The roofline

Every node verifies every head, so one signature check is the floor at each hop. In the profiles an Ed25519 check takes about 52 µs, with parsing.
The shares are from three profiles each.

| Hop | Floor | Measured | Of the roofline | The rest |
|---|---|---|---|---|
| Relay, new heads | a check: 19,000 a second | 111 to 120 µs a head | 41 to 46% | system calls 13 to 17%, collector 1 to 2%, and a long tail |
| Relay, ECDSA heads | a check of about 120 µs, inferred from the row above | 187 to 229 µs | 51 to 62% | the same |
| Auditor, old heads | a check: 19,000 a second | 116 to 129 µs | 36 to 43% | compaction 11 to 13%, system calls 9 to 10%, look-ups 7 to 8% |
| Relay, the target's traffic | checks, 310 µs a hand-in: 3,200 a second | 750 to 780 µs a hand-in | 40 to 42% | system calls 13 to 15%, proofs 12 to 14% |
| Relay, settled heads | a read and a write; not measured alone | 24 to 27 µs a hand-in | | bare `net/http` takes 25 to 27 µs |
| Custodian | a read, a sync and a write for each parcel | not measured alone | | |
| Carrier and exit | a check each | not measured alone | | |

The goal of 70% is missed. Twice etcd would be 16,000 heads a second, which leaves 10 µs beside the check.
With all nodes of a small network counted, a head cost [880 µs](head-verifier.md).

## What each change gains

| Change | By itself |
|---|---|
| One write for an answer with pollen; proofs made ahead; fewer looks at the clock | Timed only together. Settled heads with `?pollen=1`: from 81 to 89 µs a hand-in, to 29 to 33. Writing had been 37% of the profile, and proofs 34%. Without pollen, nothing. |
| Deferred accept; the last answer and the close in one packet | System calls fell from 16 to 17% of the `target` profile to 13 to 15%, with the single write. The rate did not move. |
| A small parcel gathers for one flight | See below. Nothing on an idle loopback, where it is off. |

Proofs are made ahead for a log's last 64 settled heads. The feed alone chooses those, so unlike a cache they [leak nothing](door-tickets.md).
Few of the target's heads are so recent, which is why its rate stayed.

| Three runs each | Old | New |
|---|---|---|
| `settled`, times bare | 1.00, 1.06, 1.08 | 1.05, 1.03, 1.07 |
| the same with `?pollen=1` | 0.28, 0.22, 0.31 | 0.77, 0.84, 0.81 |
| `target`, hand-ins taken of 1,650 a second | 1,283, 1,333, 1,361 | 1,283, 1,302, 1,335 |
| `new`, heads a second | 9,433, 10,146, 9,037 | 7,804, 8,012, 8,815 |
| `new`, an earlier series | 9,742, 7,991, 9,539 | 7,702, 8,004, 8,270 |
| `new`, held at 128 heads in flight, four runs | 10,328, 10,102, 9,561, 9,907 | 10,222, 9,896, 10,661, 8,863 |

The new code looks a sixth slower on new heads. The search picks 128 heads in flight only if a short step has a p99 under 42.5 ms, which is just about
what that step gives, and else 64. It picked 128 in five of the old code's six runs, and in one of the new code's. With the step fixed the two are level.
We do not know whether the search's choices were chance.

## Parcels

With 60 relays on one machine, a relay spent 46% of its time in the kernel, 19% on peers' frames and 13% in syncs. A parcel costs eight calls and nine syncs,
and most relays are so quiet that nearly each hand-in had its own.

The first guess was to batch releases and spare their syncs. There was nothing to gain: releases ride on the lease, every 3 s, and are never synced.
Asking six custodians for eight would save a quarter, but one slow custodian would then delay every client. It was not built.

Now a parcel under 16 KiB leaves one usual flight after the last. That costs nothing at a quiet relay, and saves most when custodians are far or short of CPU.
`TestFarCustodiansGetAParcelAFlightUnlessItIsLarge` has flights of 80 ms, in simulated time:

| Hand-ins a second, for 2 s | Parcels before | After | Median wait before, ms | After |
|---|---|---|---|---|
| 10 | 20 | 17 | 80 | 117 |
| 50 | 99 | 24 | 80 | 121 |
| 400 | 211 | 26 | 85 | 120 |
| 3,200 | 207 | 74 | 85 | 94 |

The worst wait is two flights. Flights under 20 ms are exempt, since a saturated core is already close to its p99 of 50 ms. The saving in a whole network's CPU was not measured.

## Does a relay's disk grow without end?

The busiest relay of a full run had reached 621 MiB, and was gaining 90 MiB a minute. We could not repeat that.

- The store alone took 3 GB of parcels, with at most 36 MB alive. It rose to 268 MiB in the first 1.1 GB, and then stayed between 167 and 263. Deleted parcels wait for a merge, which makes a long ramp.
- Seven relays on a crowded machine, one of them taking 385 hand-ins a second for ten minutes, moved between 27 and 74 MiB, and ended under 50.

So freed parcels do go. The ramp may explain a part of that run, and heads that waited for receipts the rest. Those are bounded by the disk budget.
