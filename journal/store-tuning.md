# A plain runtime, and a store for two kinds of load

All figures are from a shared 32-core machine. Variants ran side by side or interleaved.

## What the removals cost

Idle relays of one 20-relay network, four for each variant, in ms of CPU a second. Then `BenchmarkSeal` on one core at 1,000 heads a second, the median of three.

| Removed, by itself | Idle | Seal p50, p99 in ms |
|---|---|---|
| nothing | 2.9 | 4.5, 17 |
| the re-execution for timer slack | 4.3 | |
| Pebble's scheduler for tests | 4.4 | |
| the pacer's courtesy | 2.9 | 3.5, 11 |
| the `linkname` that gave up the core during a sync | 2.8 | 3.7, 13 |
| the same, with `GOMAXPROCS=2` on that core | | 2.8, 7 |

The first two cost 0.15% of a core each. The systemd unit sets the slack, which needs no code. The other two bought nothing that
showed through the noise: the unchanged code's own p99 ranged from 6 to 18 ms. A second thread beat one in all three rounds, so it is the default.

## The store

An auditor writes about 3 MB/s under random keys. A relay writes parcels and deletes them seconds later, but the profile of a full run had
up to 17% of its CPU in flushes and compactions: each merge that parcels set off rewrote the hashes beside them. The table has ms of CPU for each MB, in
the workloads of `BenchmarkAuditorWrites` (500 MB) and `BenchmarkRelayWrites` (180 MB, there without syncs).

| Memtable, MiB | Pebble's L0 threshold | Auditor | Its look-ups, µs | Relay | Its MB rewritten |
|---|---|---|---|---|---|
| 2 | 4 | 66 | 31 | 54 | 1,432 |
| 4 | 4 | 53 | 32 | | |
| 2 | 8 | | | 35 | 719 |
| 4 | 8 | **46** | 40 | 31 | 666 |
| 4 | 16 | 45 | 52 | **20** | 237 |
| 8 | 16 | 38 | 42 | | |
| 16 | 4 | | | 20 | 361 |

Larger memtables are faster still, but an old idle node keeps two, and must fit in 64 MiB. These changed nothing: a cache of 64 MiB for 16,
no compression, tables cut at custody's key space, and deleting parcels by range.

Pebble's separate files for large values halved the auditor's cost, to 33. They were dropped when the damage test was pointed at them:
v2.1.7 panics on a missing or short one without reporting corruption, so the node would crash at every start.

## Damage

Nearly any error without an errno used to count as damage, and cost the node its store. Now only Pebble's corruption errors, and a
missing or short table or manifest, do. So does a lost manifest marker, with which Pebble would take the folder for a new store.

## Idle, afterwards

In a network of 40 relays and 4 auditors, on a busy machine and for three minutes, a relay took 0.7% of a core with one thread and 0.9% with
two, and an auditor 1.2%. All peaked under 40 MiB. That is too short to show full memtables, which may add 8 MiB.
