# Figures from before beats, credits and the almanac

Each is one run, unless it says otherwise. Those that name no commit predate 731bd34. They are the only runs at full size so far.

## Sixty relays on one machine

`taskset -c 0-N bin/pollenrig run scenarios/honest-logs.toml --product bin/treepollen` runs 60 relays (3 malicious) and 12 auditors at 2,000 hand-ins a second,
on a 32-core AMD EPYC VM whose host has other tenants. Every hand-in was acknowledged in each run.

| Code | Cores | p99 of hand-ins | Heads proven within 7 s | All acknowledged heads out in time |
|---|---|---|---|---|
| f14c0f3, three runs | 32 | 94, 197 and 196 ms | 93% in each | yes |
| 731bd34 with a first [sharing of a crowded road](bugs/k57-starved-relay.md) | 32, of which the host took 32% | 4.5 s | 58% | no |
| the same | 26, less 11% | 1.2 s | 91% | yes |
| the same | 22, less 1% | 1.3 s | 79% | yes |

About 7% of that scenario's heads cannot be proven in time, since their logs throttle.

## Exposure at full scale

The network has 400 relays, 80 auditors and 14 logs, on 144 VMs in three regions 80 ms apart. Twenty relays flood, replay, drop and lie.
The eight busiest relays have a machine each, and every other node has one core. Thirty more VMs play the clients and the logs.
These runs predate the [brake on a relay's offers](braking-the-road.md), and the gathering of small parcels, which can add a round trip to an acknowledgement.

Each row is `scenarios/full-NAME.toml`, run [across machines](../docs/rig.md#many-machines) with `log_host` set, `large = 8` and `ack_within = "2s"`.
Exposure runs from a fork's hand-in until the last auditor proves it, or holds it if it is larger than the log.

| Name | Hand-ins a second | Worst fork | Goal | Acknowledged within 1 s; 2 s |
|---|---|---|---|---|
| `hourly`, 15 minutes from an empty start | 11,000 | 4.3 s of 202; median 1.8 s | 5 s met | 99.995%; 100% |
| `tags`: three logs hand out 6,000 tags | 11,000 | 4.9 s of 132; median 1.8 s | 5 s met | 99.95%; 100% |

A one-minute run of `hourly` on earlier code had a worst fork of 5.4 s. For two of the 15 minutes, a second network shared the machines.

| In `hourly` | CPU | Memory | Disk at the end |
|---|---|---|---|
| Median relay | 20% | 91 MiB | 41 MiB |
| Highest of any relay | 242% | 214 MiB | 621 MiB |
| Median auditor | 56% | 340 MiB | 894 MiB |

Memory was flat. The highest relay disk was not: it grew by 90 MiB a minute towards the end, for a reason that is not known.
Smaller runs [level off](roofline.md#does-a-relays-disk-grow-without-end).
With one core for every relay, the six busiest are saturated.

### Runs that failed

These ran before fixes that address some of their causes, and have not been repeated. The [journal](homes-and-receipts.md) has the causes.
The rig's victim hands in once, so a fork that is answered `retry` never comes out. A real client would try another relay.

| Name | Hand-ins a second | Result | Goal |
|---|---|---|---|
| `daily` | 460 | worst fork 11 s; 1 of 120 got `retry` at an attacked relay | 30 s |
| `night` | 140 | 32 s; 3 of 120 never came out | 90 s |
| `trickle` | 25 | 145 s; 2 of 120 never came out | 600 s |
| `lost-relay` | 11,000 | 17, 18 and 22 s for the lost relays' forks; one other got `retry` | 20 s |
| `partition` | 11,000 | up to 42 s after the heal; some forks and heads at the busiest relays were not out after 100 s | 10 s |
| `random-faults`, 271 faults | 11,000 | no acknowledged head lost; 33 of 237 recoveries took over a minute | all promises |
| `power-cuts`, simulated, at last of all nodes | 11,000 | some heads at the busiest relays were not out after 3 minutes; 30 of 481 recoveries took over a minute | all promises |
| `peak` | 110,000 | overloaded: 62% acknowledged, 28% within 2 s; forks took minutes or never came out | 8 s |

`daily` does not fit on one machine: 480 nodes saturated 28 cores and the disk, 62% of hand-ins were acknowledged, and forks took over five minutes.
A network of 1,000 nodes and one whose stores hold a full window are not measured.

## One node on one core

`go run ./internal/rig/costbench -duration 12s -rows ROW` pins one node of a small network to a core of a 32-core AMD EPYC VM that runs nothing else.
Heads are acknowledged, mixed, judged, receipted and freed. Each row has three runs, and a hand-in has four heads.
The [journal](roofline.md) has the rooflines, and where the time goes.

| Row | Result | Goal |
|---|---|---|
| `new`, at f14c0f3: never-seen heads | 10,470, 10,138 and 8,890 a second, p99 42 to 51 ms: 46 to 55% of the roofline | 70%: missed |
| `etcd,new`: the same, against the puts of a three-member etcd | 0.99, 0.96 and 1.14 times | twice: missed |
| `new-ecdsa` | 5,166, 5,207 and 4,278 a second | none |
| `auditor`, at f14c0f3: distinct old heads from few tiles | 7,185, 7,496 and 7,980 a second: 38 to 42% of the roofline | 70%: missed |
| `settled` | 1.05, 1.03 and 1.07 times a bare `net/http` handler | 1.3: missed |
| the same with `?pollen=1` | 0.77, 0.84 and 0.81 times | 1.3: missed |
| `target`, at f14c0f3: heads of every age, with proofs, tickets and a connection for each request | 1,358, 1,275 and 1,205 hand-ins a second at saturation, p99 671 to 871 ms | the busiest relay's 1,650: missed |
| `overload`: 2.9 times the sustained rate | 69%, 80% and 80% of that rate gets through; worst forks 1.3, 1.0 and 1.5 s, against 0.7 s when calm | 80%, and no slower: missed |
| `overload-nginx`: the same behind a proxy | 125%, 97% and 86%; worst forks 2.3, 1.7 and 1.5 s | 80% met; no slower: missed |

These are single runs on a busy machine, with earlier code:

| Row | Result | Goal |
|---|---|---|
| `new` for ten minutes | 7,358 a second, p99 35 ms, with memory and disk flat | none |
| `empty-disk`: an auditor beside 6 million heads | serves all evidence after 0.4 s | 30 s met |
| An idle node | 0.7 to 2% of a core at a relay and 1.2 to 3.8% at an auditor, with about 40 MiB | 1%: missed |
