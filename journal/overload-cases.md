# The overload cases, run by run

docs/overload.md defines the cases. Each row is one run of `surge` with seed 1. Acknowledgements and receipts are shares of the capacity. Bold misses its goal.
"Never" means not at every auditor when the run gave up, two to ten minutes after its hard time. One relay lies: 8% of twelve, or 12% of eight.

## Capacity

| Code | Layout | Hand-ins and receipts a second |
|---|---|---|
| fa74eb9 | 12 relays and 4 auditors on one core | 83 and 277; at one relay, 141 and 354 |
| the new road, before and after the one store | the same | 71 and 216; then 42 and 90 |
| a draft that is not in the history; e1134af records its runs | 8 relays and 3 auditors, a core each | 892 and 2,697; at one relay, 707 and 2,106 |
| be90989 | one core | 119 and 363, and beside it 85 and 280; at one relay, 48 and 172 |
| be90989 | a core each | 951 and 3,034; at one relay, 990 and 2,858 |

The first three rows judged a rate by how soon old forks got out. At low rates that mostly measures the wait for a crowd, and beside a liar it found no capacity at all.
The others go by the relays' backlogs. On one core the search is still noisy, and the cases below are held to the higher figure.

## Before: fa74eb9, one core

| Case | Liar | Acknowledged | Receipts | Acknowledged forks | Refuted forks |
|---|---|---|---|---|---|
| burst-2 | stall | 2.00 | **0.55** | **never** | **16.6 s** |
| burst-10 | stall | 3.70 | **0.21** | **never** | **never** |
| one-relay, 30 s | none | **0.65**, **2.5%** told | | 34 s | **never** |
| outage | drop | all | **0.93** | **never** | 0 s |
| partition | stall | | | **29 s** | |
| power-cut | stall | | | 6.9 s | |

## After: be90989, on an idle 32-core AMD EPYC

Five networks ran side by side. Those on one core had their data in memory, and their three drivers shared a core.

| Case | Liar | Acknowledged | Receipts | Acknowledged forks | Refuted forks | Old forks out after `retry` |
|---|---|---|---|---|---|---|
| *A core each* | | | | | | |
| burst-2 | stall | 1.54 | 1.22 | 10 s | 6.6 s | 0 of 12 |
| burst-5 | false-credits | 1.75 | 1.30 | 41 s | 7.1 s | 1 of 43 |
| burst-10 | stall | 1.83 | 1.26 | 28 s | 4.7 s | 1 of 52 |
| kill-10 | false-credits | 1.43 | 1.07 | 30 s | 6.5 s | 3 of 52 |
| one-relay | drop | 1.24, **68%** told | | 3.2 s | **never** | 0 of 28 |
| outage | hoard-credits | **83%** | 1.18, 3.0% repeated | 144 s | 2.6 s | |
| partition | drop | | | **10.4 s** | | |
| power-cut | stall | | | 1.5 s | | |
| cold | drop | | | 3.4 s | | |
| *One core* | | | | | | |
| burst-2 | stall | 1.07 | **0.85** | 31 s | 7.7 s | 1 of 32 |
| burst-5 | false-credits | 1.36 | 1.08 | 28 s | **28.5 s** | 4 of 52 |
| burst-10 | stall | 1.07 | **0.67** | 5.7 s | 8.8 s | 0 of 63 |
| kill-2 | drop | 0.94 | 0.91 | 34 s | 6.9 s | 3 of 25 |
| kill-5 | drop | 1.01 | **0.80** | 62 s | **15.3 s** | 3 of 48 |
| kill-10 | false-credits | 1.05 | **0.68** | 7.7 s | **83.7 s** | 1 of 52 |
| one-relay | drop | 2.39, all told | | 15 s | 6.9 s | 5 of 27 |
| outage | hoard-credits | all | 1.07, 7.8% repeated | 190 s | 0 s | |
| partition | drop | | | **never** | | |
| power-cut | stall | cut off by the time limit | | | | |
| cold | drop | | | 9.5 s | | |

No log was reported. Relays peaked at 225 MiB, and auditors at 556.

- [A second look](#a-second-look) is about the forks that were late or never out.
- One relay at 9,900 a second: we did not find out whether the relay or the three cores of its clients fell behind. At 7,070 with five such cores, all were told.
- The outage's 83% is probably the busiest relay's disk budget. We did not check.
- In the partition with a core each, only 26 of 145 forks were acknowledged, and all 145 came out.
- A run ends once its acknowledged forks are out, so the last column is a lower bound.

## A second look

7206547 ran on a busy machine, once for each row. No record of the earlier runs was at hand, so their causes are inferred from these.

| Run | Result |
|---|---|
| partition, drop, at 119 | All 145 forks out, the last 36 s after the nodes were ready. |
| the same at 200 | One acknowledged fork was missing 195 s after the heal. It came at second 134, and its relay was still offering heads of second 108. 10,000 heads waited. |
| the same at 260, cut for a minute | The last acknowledged fork took about 140 s after the heal, and the oldest head 293 s. With a tenth of the clients, every backlog drained to zero. |
| kill-10, false-credits, at 119 | Refuted forks 8.6 s, acknowledged ones 68 s. |
| All auditors paused four times for 5 s; 8 nodes on two cores, 300 hand-ins a second | Each relay passed the roll call within 6 s. Backlogs were still draining at the end. One young fork was not out after 148 s. |

- **The partition's fork was probably only late.** After a heal, receipts fell from 380 a second to none for 20 s, and then stayed near 100. We suspect the store's mending, and did not profile it.
  Relays acknowledge everything while no receipts come. Fourteen logs then take equal turns, so the busiest one waits far more than three times the 30 s that admission aims at.
- **A relay that "stopped answering"** probably said `retry`: the roll call counts only an acknowledgement. Both reports are older than the rule that acknowledges a third of the pace. We did not repeat the outage of 110 s.
- **The 83.7 s may be the tool's mistake.** If a fork was over 10 s old when an auditor died without it, that auditor's whole minute counted. It no longer does.
- **A young fork can be slow.** The one above got `retry` during a pause, when the mirror could not have reached its size. Only custody offers a head again as urgent, and it has no spare heads.
  `TestAForkThatTheMirrorRefutesAfterItsRetryPassesTheBacklog` (sim) shows 80 to 111 s, and is marked K48. By reading, a head that rests in custody keeps its place too.
- **Not reproduced:** one-relay's "never". The tool judges a fork that got no answer, and does not wait for it. It now prints the worst fork's answer, and when each auditor had it.
- **Not explained:** a relay's oldest head was overtaken by heads that came a minute or two later, and left as the backlog drained. A collision in its line's cells would do that.
  Spare heads also reached 39,000 at a pace of about 130, which allows 20,000.

**Wrong guess:** that repeats of overdue heads starve the refused ones. The five busiest relays had no refused head when the run at 200 ended.

## On the way

| Code | Case | Result |
|---|---|---|
| first admission, one core | burst-10, stall | 1.71, receipts 0.95, forks 50 s and 9.6 s; but 25,000 heads queued on the road |
| the draft, one core | outage of 150 s, hoard-credits | **41%** repeated: relays kept offering with no auditor |
| the draft, one core | power-cut, drop | **13.7 s**; the partition after it was stopped unfinished |
| the draft, a core each | burst-10 of 60 s, stall | 2.37, receipts 1.32, forks 38 s and 3.6 s |
| the draft, a core each | one-relay | 1.00, all told, refuted **40 s**: [the door starved the road](door-and-admission.md) |
| longer slices, one core for clients | one-relay at 6,000 | 1.52, **29%** told, refuted 8.6 s |
| 105f28c, one core, held to 71 | burst-10, stall | 1.09, receipts **0.65**, forks 16 s and **11.6 s** |
| the same | kill-5, false-credits | 0.92, receipts **0.62**, 40 s; the tool wrongly waited for the dead auditor |
| be90989, 6 relays and 3 auditors on one core | burst-10 of 30 s | 2.43, receipts 1.04, forks 21 s and 4.8 s |

## An independent driver

It shares no code with the product. be90989 ran on one core of a busy machine, at the fixed rates that broke d59e502: 40 a second in calm.

| Run | Result |
|---|---|
| 600 a second for two minutes | Passes: all 63 acknowledged forks in time. Two young forks that got `retry` were not out at its end. |
| 300 a second, a relay and an auditor killed | **Fails:** 2 of 47 were up to 25 s late. |
| No auditor for five minutes | **Fails:** it allows one minute, and 76 of 178 took longer. Thirty were not out when we stopped it, 260 s after the return, nor were 5 of 24 sampled heads. |

## With waves: 198e4d7, one core

The capacity was 283 hand-ins and 827 receipts a second, beside a relay that stalls. Other tests shared the clients' cores.

| Case | Outcome |
|---|---|
| burst-10 | Acknowledged 0.91; receipts **0.46**; acknowledged forks out in 52 s, and refuted ones in 7.6 s. One of 60 old forks that got `retry` came out. |
| partition | **Stopped undrained** about nine minutes after the heal, with 18,000 heads waiting. The store's comparisons then took 40% of two auditors' time and 27% of two relays'. |

## All eleven cases on one core

The capacity was 235 hand-ins and 738 receipts a second. Eight cases missed a goal, and the last acknowledged fork took 394 s, in `outage`. `partition` and `one-relay` ran b76e5b2. The others ran 9bd3610 with the change of b98da3b, so without the store's cheaper comparisons (5ac3be3).
The capacity is f91a7f5's, whose `burst-10` got 0.56 of the receipts. Up to three networks ran side by side, and their clients shared one core, which may explain `one-relay`'s 80%.
Builds and tests ran beside them, mostly at a low priority.

We profiled all 16 nodes at once. The core was never idle in the first two rows.

| When | Where the time went |
|---|---|
| In `burst-10` | The door 22%, of which hanging up on clients is 10; the store's copies 9% and comparisons 11%. The rest is flat. Auditors get 29% of the core. |
| Five minutes after the outage, at 330 to 520 receipts a second | Flat: no part of the product has over a tenth. |
| After the partition's heal, at under 25 receipts a second | The store's mending 35%; feeds and their evidence 23%; the road 3%. |

- **Wrong guess:** that the bound on spare heads leaves the road idle after an outage. There is no idle time to win.
- The capacity comes from 18 s of a new network, so it probably leaves out most of the comparisons' cost.
- The partition's last fork took 55 and 57 s before 5ac3be3, and 32 s at b76e5b2. Receipts still nearly stop for 20 s after the heal.
- **Not explained:** `kill-5` ended with 61,000 heads waiting, at about 150 receipts a second, even with a tenth of the clients. We have no profile of it.
- Of 251 old forks that got `retry` in the bursts, kills and `one-relay`, 6 were out when their runs ended.
- `power-cut` met its goals, but waited its whole overtime for a fork that was answered and never acknowledged. The case allows a power cut to lose those.

## With the backlog's drain

The command was `surge -cores 1 -liar stall -capacity 100,300 CASE`, with data in memory, on a machine with a load of 115 to 190. Up to eight networks ran side by side, and up to four shared a core for their clients.
`surge` stops once the forks are out, so it cannot tell whether a backlog drains. We changed it for these runs to go on until under 750 heads waited, and that change is not in the tree.
At 9ceb60e4, its `power-cut` also did not wait for forks that were never acknowledged.

**The capacity is a choice.** We stopped three searches unfinished, because the cores' speed varied too much. The network sustained 60 a second, and had backlogs of 3.0 s at 100, 9.1 s at 120 and 3.9 s at 200.
One relay sustained 50, and acknowledged nine in ten at both 100 and 200. So the shares below say little.

docs/overload.md has the first run of each case at 9ceb60e4. These are all the others. A dash means that the run did not wait for the drain, and † that the load had dropped to a tenth.

| Code | Case | Acknowledged | Receipts | Acknowledged forks | Refuted forks | Drained |
|---|---|---|---|---|---|---|
| 1cbeb2b6 | burst-2 | 0.99 | **0.79** | 29 s | 7.1 s | 67 s |
| | burst-5 | 1.11; 0.99 | **0.74**; **0.66** | 23; 28 s | 6.4; 7.8 s | -; 56 s |
| | burst-10 | 1.15; 0.93 | **0.72**; **0.59** | 30; 24 s | 6.8; **10.3 s** | -; 35 s |
| | kill-2 | 0.98 | **0.79** | 85 s | **10.3 s** | 144 s † |
| | kill-5 | **0.70**; 0.96 | **0.50**; **0.72** | 26; 41 s | 9.6; 7.1 s | -; 94 s |
| | kill-10 | **0.80**; 1.48 | **0.58**; 0.92 | 101; 68 s | **10.5**; **12.3 s** | -; 78 s |
| | one-relay | 1.98, **95.5%** told | | 3.1 s | 3.3 s | - |
| | outage | all | **0.91**, 7.9% repeated | 204 s | 0 s | - |
| | partition | | | **13**; **11**; **57**; **36 s** | | -; 26; 87; 88 s |
| | power-cut | | | 2.5 s | | within 70 s |
| | cold | | | 7.7 s | | 20 s |
| 9ceb60e4 | partition | | | **51**; **56 s** | | 91; 160 s |

We stopped a second `outage` at 1cbeb2b6 while its auditors were still away. The last two partitions of each commit ran side by side, so the slower heal is probably the machine's.

- **Every acknowledged fork was out within ten minutes** in all of these runs, and every backlog that we waited for drained.
- **Not shown:** that it drains at two thirds of the capacity. Five runs drained only with a tenth of the clients, which `surge` goes over to after 135 s.
- At 9ceb60e4, 20 of 279 old forks that got `retry` were out when their runs ended ([K48](bugs/k48-overload.md)).
- Two scenarios **failed** at 1cbeb2b6, with their cores full before any fault: a smaller [`zones/third-replaced`](bugs/k159-an-edition-lifts-every-brake.md#with-ten-minutes-to-recover) and [`two-cores/ml-dsa` at 200](ml-dsa.md#why-200-fails-on-two-cores).
  Their acknowledged forks came out within ten minutes, but their backlogs did not drain. We stopped a second run of the latter after four minutes.
- **Not run:** `zones/third-replaced` at its size, `full-partition` and `full-peak`.
