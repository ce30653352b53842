# Where the time goes

## The question

At f30f5db8 the worst fork at 11,000 hand-ins a second took 7 s at full size, and a mature network cost as much as a cold one. Nothing recorded the phases.
Which phases take a fork's and a hand-in's time among 480 nodes, are the nodes busy or waiting, and who is last? One machine cannot say: its 32 cores do not carry the load, and it has no distances.

## Before the redesign

The product is 662a0d60, which is f30f5db8 with the phases' histograms and one fix for long contents. 400 relays (20 malicious) and 80 auditors ran on 99 four-core VMs, in three sites 80 ms apart.
Seven relays or three auditors share a VM, the six busiest relays have their own, and twelve VMs play clients, logs and observer. Traffic goes through tunnels that use the same cores.
A signature check took 59 to 95 µs, and the VMs' hosts took up to 47% of their time. Each column is one run of 60 s, from `scenarios/sites/`.

| 11,000 hand-ins a second | `cold`, busiest relays on one core | `mature`, on four | The limit |
|---|---|---|---|
| Exposure: half, 90%, last | 2.3, 3.4, 3.8 s; **one of 58 not out** | 1.7, 2.7, 3.4 s | 0.8 s typical, 1.15 s last |
| The usual fork, until the first auditor, 90% of them, the last | 1.2, 1.4, 1.9 s | 1.1, 1.4, 1.6 s | |
| Acknowledgement: typical, slowest 1% | 369 ms, 1.4 s | 324 ms, 618 ms | 0.16 s |
| Heads that end at the door | 43% | 67% | 99% when mature |
| Hand-ins that wait for custody | 92% | 91% | 4% when mature |
| CPU of all nodes for a hand-in | 7.4 ms | 6.6 ms | 0.6 ms cold, 0.1 mature |
| Frames; syncs for a hand-in | 20; 1.0 | 15; 1.0 | |
| Relays up to the 90%: computing, kernel, run queue, idle | 8, 3, 21, 68% | 6, 3, 15, 76% | |
| Auditors, the same | 30, 11, 33, 27% | 27, 9, 26, 38% | |
| The rig was late by up to | 158 ms | 54 ms | |

### How the limits are counted

They are calculated, not measured.

- **Exposure.** A round needs 22 crowds. The 22nd relay gets 1/(22 × 6.57) of the hand-ins, so it has 50 clients after 657 ms. A head waits half of that, or at worst all.
  Then come twelve ways of 40 ms: three to connect and hand in, four to report the crowd and hear of the round, four along the road, and one to the other auditors. A way within a site is free, so a lucky fork can beat this.
- **Acknowledgement.** One round trip to connect and one to ask, for the two thirds of clients whose relay is in another site. A sealed head adds a third.
- **CPU.** A bare server that reads four heads and writes their proofs takes 0.07 ms. Cold, 2.3 heads of a hand-in go up, and each needs a check of 71 µs at its relay and at its home. Two requests to logs add about 0.2 ms.
  Mature, a hundredth of the heads would do that.

### What it shows

1. **A hand-in waits for custody, also in a mature network.** That is 83 to 89% of its time at the relay, and about 200 ms. Nine hand-ins in ten are sealed though two thirds of their heads are in pages, so maturity saves a tenth of the CPU.
   Nodes are 12 to 66 times over the limit, in frames and syncs more than in checks: signatures are 5 to 12% of the profiles of the busiest relay and of an auditor. So give them less to do.
2. **A fork mostly waits, for a round and then for beats.** The round takes 0.55 s on average. A head's trip takes 1 s. Of that, 0.33 to 0.40 s is at its home, where a request to the log takes 6 to 8 ms and the copies 0.1 s. By the code, the rest of that stay is pauses and waves.
   Carrier, exit and entry add 0.2 s. Forks ahead of the log take 0.7 s longer to reach an auditor. So change how they coordinate.
3. **The tail is slow machines and full relays.** From 90% of the auditors to the last takes 0.5 s in the cold run. For 43 of 57 forks the last auditor was on one of two VMs that lost 47% and 28% of their time to their hosts. No spreading helps a node that is not running.
   The two busiest relays were 97% busy on one core, and a third of the first one's clients got no answer within a second.

**One fork was at no auditor after 97 s.** It got `retry` at the busiest relay, whose core was full. Spare heads stayed below 400 in the whole network, so it was probably shed before its signature was checked. The record cannot show that.

Wrong guesses: that the logs were a large part of a trip, and that the tail of 7 s at f30f5db8 was the product's alone. The same code's worst fork that got out took 3.8 s here, on hosts that stole 6% on average and not 12%. One run each cannot prove that this is the cause.

### Three times the load

Two runs of `mature-33k`, with the same product. The second had [the rig in three processes](the-rig-apart.md). Neither had `round_trip`, and the busiest relays had four cores.

| 33,000 hand-ins a second | First | Second |
|---|---|---|
| Exposure: half, 90%, last | 2.0, 7.2, 48 s; one not out | 2.3, 4.8, 51 s; two not out |
| Acknowledgement: typical, slowest 1%; never | 408 ms, 2.7 s; 0.4% | 360 ms, 1.9 s; 0.1% |
| Receipts a second; backlog; spare heads at the end | 43,000; 210,000; 153,000 | 48,000; 220,000; 99,000 |
| An offer's stay at its own relay: typical, slowest 1% | 20 ms, 7.7 s | 24 ms, 8.8 s |
| At the entry and the home, slowest 1% | 0.3 and 1.4 s | 0.8 and 2.6 s |
| Relays up to the 90%: computing, kernel, run queue, idle | 12, 5, 50, 33% | 12, 5, 39, 44% |
| Auditors, the same | 38, 11, 38, 13% | 38, 11, 36, 14% |
| The rig was late by up to | 533 ms | 539 ms |

The typical fork is no slower than at 11,000. The five slowest of each run were handed in at `relay-1`, `-2`, `-7` or `-8`, and the three that never got out had been answered with `retry`.
So what gives first is the busiest relays' backlog, and the relays just below the sixth, which share a VM and wait for its cores. In the first run an offer stayed 12 s on average with `relay-9` as its carrier or exit.

### Cold

```
                       half    90%   last           limit
  exposure of a fork  2.27s  3.41s  3.84s  826ms to 1.15s
     acknowledgement  369ms  610ms  2.09s           166ms
The slowest 1% of acknowledgements took over 1.4s. 0 of 660581 hand-ins got none.
The limits: half a round of 657ms, or all of it, and 6 round trips of 83ms; 2 round trips.

1 of 58 forks did not reach every auditor, and are in none of these figures

  from a fork's hand-in until  forks   half    90%   last
           its relay answered     57  389ms  488ms  1.03s
    held by the first auditor     57  1.17s  2.17s  2.95s
              by half of them     57  1.25s  2.31s  3.03s
                       by 90%     57  1.39s  2.48s  3.16s
                  by the last     57  1.93s  3.23s  3.81s
  proven by the first auditor     43  1.15s  1.94s  3.12s
              by half of them     43   1.3s  2.01s  3.22s
                       by 90%     43  1.44s  2.11s  3.42s
                  by the last     43  2.12s  3.17s  3.84s

        phase  a second    mean  typical     90%  slowest 1%  nodes' means: half     90%    last          at
      hand_in     11555   240ms    223ms   443ms       801ms               233ms   248ms   410ms     relay-1
      look_up     10902  4.75ms   15.1µs  4.65ms       105ms               106µs  1.07ms  22.6ms     relay-1
   check_wait     12311  45.5ms   13.9µs   129ms       675ms              27.8µs  77.2µs   217ms    relay-10
        check     12311   202µs    104µs   284µs      1.54ms               169µs   259µs   448µs   relay-272
      custody     10587   218ms    204ms   394ms       496ms               231ms   246ms   264ms   relay-110
       copies      8066  23.5ms   68.8µs  79.5ms       286ms              8.46ms  14.7ms  69.3ms     relay-1
        offer     30379   620ms    594ms   962ms       1.56s               557ms   598ms   930ms   relay-246
        round     30957   580ms    566ms   931ms       1.41s               547ms   588ms   918ms   relay-246
         trip     30891   1.15s    1.12s   1.77s       2.97s               1.06s   1.11s   1.51s     relay-1
   hop_source     33573  55.4ms   4.62ms   134ms       705ms              1.19ms  3.58ms   215ms     relay-1
  hop_carrier     28319  77.6ms   44.6ms  91.6ms       504ms              43.9ms  47.7ms   1.69s     relay-2
     hop_exit     41507    88ms     48ms   153ms       533ms              63.9ms    83ms   345ms   relay-322
    hop_entry     43092  38.2ms   20.7ms  71.6ms       408ms              27.3ms  40.3ms   253ms  auditor-23
     hop_home     42884   404ms    360ms   602ms       1.79s               327ms   773ms   926ms  auditor-23
          log     21696  21.2ms   8.43ms  47.3ms       222ms              12.5ms  42.2ms   137ms  auditor-23
        store       854   148ms    113ms   247ms       812ms               120ms   280ms   444ms  auditor-22
     evidence       446   800ms    791ms   1.35s       1.92s               786ms   928ms   1.21s   relay-290
         send    234937    46µs   13.1µs  43.3µs       351µs              35.6µs  67.7µs   302µs  auditor-50
         sync     10684  4.09ms   2.21ms  8.29ms      35.6ms               3.1ms  6.81ms  40.1ms  auditor-23
Heads that ended at the door: 43.2%

  % of their cores' time  nodes  computing  kernel  run queue  idle  in writes to peers  in syncs
    relays up to the 90%    342        7.7     3.1       20.8  68.4                 1.3       7.0
              the others     38       22.4     7.3       39.6  30.7                 4.1      13.9
                 relay-2      1       81.3    15.9      121.7   0.0                32.9      47.6
  auditors up to the 90%     72       29.8    10.6       32.9  26.6                 6.0      18.2
              the others      8       34.0    11.7       35.0  19.3                 5.5      16.7
              auditor-42      1       35.3    12.5       33.6  18.6                 5.5      16.2
  (The run queue adds up a node's threads. The last two columns overlap the others.)
A hand-in at its relay takes 240ms: look_up 2%, check_wait 20%, check 0%, custody 83%, copies 7%, the rest 0%
A head until its first offer takes 620ms: round 94%, the backlog and the beat 6%
From there to its receipt takes 1.15s: hop_source 5%, hop_carrier 7%, hop_exit 8%, hop_entry 3%, hop_home 35%, the wires, repeats and the way back 42%

               99 machines  half  90%  last      at
               not idle, %    55   67   100  host37
  stolen by their hosts, %     2   15    47  host60
  µs for a signature check    71   82    95  host73

The last ones
  fork-52 (old, 1769h37m35s old, at second 52) took 3.84s: 2.95s until an auditor held it, 169ms more for the proof, 721ms to spread
    its relay, relay-44: waited for others (16% busy, 15% in the run queue; on host53, 2% stolen, 59µs a check)
    the first auditor, auditor-56: waited for others (36% busy, 24% in the run queue; on host58, 0% stolen, 69µs a check)
    the last, auditor-50: a slower machine, a wait for a core (39% busy, 63% in the run queue; on host60, 57% stolen, 73µs a check)
  fork-55 (larger, 0s old, at second 55) took 3.71s: 2.8s until an auditor held it, 0s more for the proof, 912ms to spread
    its relay, relay-1: more work, a wait for a core (97% busy, 104% in the run queue; on host4, 0% stolen, 79µs a check)
    the first auditor, auditor-29: waited for others (39% busy, 23% in the run queue; on host58, 0% stolen, 69µs a check)
    the last, auditor-6: a slower machine, a wait for a core (47% busy, 51% in the run queue; on host94, 53% stolen, 77µs a check)
  fork-15 (larger, 0s old, at second 15) took 3.6s: 2.04s until an auditor held it, 0s more for the proof, 1.56s to spread
    its relay, relay-94: waited for others (12% busy, 27% in the run queue; on host6, 13% stolen, 74µs a check)
    the first auditor, auditor-28: a slower machine, a wait for a core (42% busy, 55% in the run queue; on host29, 21% stolen, 59µs a check)
    the last, auditor-23: a slower machine, a wait for a core (43% busy, 57% in the run queue; on host60, 36% stolen, 73µs a check)
  1% of hand-ins took over 1.56s at relay-1: more work, a wait for a core (96% busy, 116% in the run queue; on host4, 1% stolen, 79µs a check)
  1% of hand-ins took over 1.34s at relay-10: a wait for a core (66% busy, 37% in the run queue; on host20, 3% stolen, 59µs a check)
  1% of hand-ins took over 819ms at relay-2: more work, a wait for a core (97% busy, 122% in the run queue; on host37, 1% stolen, 59µs a check)

  until  offered/s  in 1 s %  in 2 s %  worst fork  requests/s  at the door  offers/s  receipts/s  backlog  spare  round   trip  frames/s
    10s      11004     99.50    100.00       3.41s       10997        38.6%     33068       30974    28283    377  586ms   1.1s    217807
    20s      10962     99.93    100.00        3.6s       11203        38.8%     35521       33678    24027     65  580ms  1.12s    218804
    30s      11028     99.65    100.00       2.99s       11382        39.9%     34174       32296    31607     41  549ms  1.08s    216164
    40s      11062     95.21    100.00       3.02s       11709        43.9%     32722       30391    39799     74  606ms  1.17s    222791
    50s      10980     91.06    100.00       3.49s       12044        47.2%     34570       29935    23284     38  602ms  1.27s    235493
   1m0s      11023     92.02    100.00     not out       11989        50.2%     31232       28024    32140     24  559ms  1.17s    220737

  until  ms a hand-in  relays: cores  half %  last %  auditors: cores  half %  last %  machines not idle: half %  90%  stolen %  rig: cores  late by
    10s          7.40           48.6      11      97             32.9      41      49                         55   76         6        12.5     90ms
    20s          7.39           47.8      11      97             33.2      41      49                         54   70         6        12.3    140ms
    30s          7.22           46.4      10      98             33.1      42      49                         54   68         5        12.4     86ms
    40s          7.31           47.8      10      98             33.1      42      47                         54   67         6        11.5     52ms
    50s          7.59           50.4      11      98             33.0      41      50                         54   73         6        12.3    158ms
   1m0s          7.21           48.1      10      98             31.5      39      47                         53   69         6        11.7    123ms

  the rig's  processes  cores  late by up to
    drivers         12  12.11           81ms
The rig kept up: it was never more than 158ms late.
```

### Mature

The history has what fitted the default budget then: 1.2 million heads.

```
                       half    90%   last           limit
  exposure of a fork  1.72s  2.69s  3.36s  811ms to 1.14s
     acknowledgement  324ms  471ms  2.42s           161ms
The slowest 1% of acknowledgements took over 618ms. 0 of 660581 hand-ins got none.
The limits: half a round of 657ms, or all of it, and 6 round trips of 80.5ms; 2 round trips.

  from a fork's hand-in until  forks   half    90%   last
           its relay answered     58  359ms  407ms  430ms
    held by the first auditor     58  1.14s  1.84s  2.83s
              by half of them     58  1.29s  1.93s  2.89s
                       by 90%     58  1.42s  2.02s  2.95s
                  by the last     58  1.55s  2.28s  3.27s
  proven by the first auditor     44  1.23s  1.51s     3s
              by half of them     44  1.31s  1.63s  3.07s
                       by 90%     44  1.38s  1.78s  3.14s
                  by the last     44  1.57s  2.54s  3.36s

        phase  a second    mean  typical     90%  slowest 1%  nodes' means: half     90%    last          at
      hand_in     11325   200ms    183ms   361ms       496ms               234ms   243ms   700ms     relay-9
      look_up     10597  5.98ms   3.82ms  6.59ms      40.5ms              3.46ms  3.97ms   114ms     relay-9
   check_wait      6786  15.3ms   18.2µs  37.2ms       291ms                54µs  92.8µs  70.5ms    relay-41
        check      6786   152µs   71.2µs   300µs      1.19ms                96µs   127µs  1.32ms    relay-63
      custody     10332   195ms    172ms   357ms       494ms               229ms   239ms   496ms     relay-9
       copies      8209  19.9ms   96.5µs    65ms       180ms              9.34ms  15.5ms  59.9ms     relay-9
        offer     17752   577ms    563ms   913ms       1.22s               557ms   601ms   1.28s     relay-9
        round     18393   550ms    542ms   897ms       997ms               548ms   591ms   711ms   relay-375
         trip     18131   972ms    949ms   1.41s       2.39s               974ms   1.03s   1.27s     relay-9
   hop_source     18350  41.6ms   24.5ms  71.7ms       463ms              23.6ms  58.8ms  89.7ms   relay-387
  hop_carrier     17060    77ms   47.8ms  95.1ms       345ms              45.1ms  49.7ms   1.43s     relay-2
     hop_exit     25641  75.8ms   47.8ms   143ms       272ms              58.1ms  97.2ms   486ms    relay-31
    hop_entry     26828  25.5ms   14.6ms  55.2ms       140ms              21.1ms  26.4ms  63.7ms   auditor-5
     hop_home     26801   330ms    334ms   477ms       697ms               320ms   362ms   436ms  auditor-76
          log     21336  11.5ms   6.29ms  24.4ms      93.2ms              8.67ms  18.5ms  56.1ms  auditor-32
        store       895   117ms   98.3ms   170ms       406ms               112ms   144ms   191ms  auditor-42
     evidence       468   673ms    608ms   1.28s       1.74s               674ms   756ms   1.26s     relay-9
         send    176566  41.8µs   14.2µs  47.1µs       313µs                38µs  53.3µs   740µs     relay-9
         sync     11045   3.8ms   2.18ms  7.38ms      28.5ms              3.17ms  5.69ms  48.4ms     relay-9
Heads that ended at the door: 67.1%

  % of their cores' time  nodes  computing  kernel  run queue  idle  in writes to peers  in syncs
    relays up to the 90%    342        6.4     3.0       14.6  76.0                 0.9       7.9
              the others     38       15.1     5.9       21.9  57.1                 1.7       8.5
                 relay-2      1       28.3     8.5       38.0  25.2                 1.7       3.0
  auditors up to the 90%     72       27.0     8.8       26.0  38.2                 3.6      11.4
              the others      8       31.9    10.8       35.1  22.2                 9.0      23.8
               auditor-5      1       34.6    11.9       46.1   7.4                12.5      40.0
  (The run queue adds up a node's threads. The last two columns overlap the others.)
A hand-in at its relay takes 200ms: look_up 3%, check_wait 5%, check 0%, custody 89%, copies 7%, the rest 0%
A head until its first offer takes 577ms: round 95%, the backlog and the beat 5%
From there to its receipt takes 972ms: hop_source 4%, hop_carrier 8%, hop_exit 8%, hop_entry 3%, hop_home 34%, the wires, repeats and the way back 43%

               99 machines  half  90%  last      at
               not idle, %    49   60    74  host59
  stolen by their hosts, %     3   19    33  host38
  µs for a signature check    72   82    91  host48

The last ones
  fork-16 (old, 1035h57m34s old, at second 16) took 3.36s: 2.83s until an auditor held it, 168ms more for the proof, 362ms to spread
    its relay, relay-85: waited for others (9% busy, 8% in the run queue; on host7, 0% stolen, 59µs a check)
    the first auditor, auditor-20: waited for others (37% busy, 22% in the run queue; on host57, 0% stolen, 59µs a check)
    the last, auditor-23: a slower machine, a wait for a core (38% busy, 38% in the run queue; on host60, 23% stolen, 78µs a check)
  fork-9 (same-size, 24s old, at second 9) took 3.02s: 1.54s until an auditor held it, 84.5ms more for the proof, 1.4s to spread
    its relay, relay-343: waited for others (8% busy, 14% in the run queue; on host9, 2% stolen, 83µs a check)
    the first auditor, auditor-2: waited for others (35% busy, 28% in the run queue; on host58, 8% stolen, 59µs a check)
    the last, auditor-32: a slower machine, a wait for a core (47% busy, 60% in the run queue; on host59, 43% stolen, 75µs a check)
  fork-6 (smaller, 4m18s old, at second 6) took 2.91s: 1.36s until an auditor held it, 47.7ms more for the proof, 1.5s to spread
    its relay, relay-238: waited for others (10% busy, 16% in the run queue; on host10, 6% stolen, 59µs a check)
    the first auditor, auditor-40: waited for others (38% busy, 26% in the run queue; on host24, 3% stolen, 59µs a check)
    the last, auditor-64: a slower machine, a wait for a core (40% busy, 59% in the run queue; on host25, 46% stolen, 78µs a check)
  1% of hand-ins took over 1.52s at relay-9: a slower machine, a wait for a core (29% busy, 72% in the run queue; on host75, 32% stolen, 82µs a check)
  1% of hand-ins took over 1.43s at relay-117: a slower machine, a wait for a core (11% busy, 57% in the run queue; on host75, 32% stolen, 82µs a check)
  1% of hand-ins took over 1.4s at relay-63: a slower machine, a wait for a core (14% busy, 62% in the run queue; on host75, 32% stolen, 82µs a check)

  until  offered/s  in 1 s %  in 2 s %  worst fork  requests/s  at the door  offers/s  receipts/s  backlog  spare  round   trip  frames/s
    10s      11004     99.46    100.00       3.02s       11188        73.5%     14892       13947    13201      6  553ms  1.01s    157712
    20s      10962     98.27     99.99       3.36s       11441        65.9%     19923       18930    21551     16  563ms  1.01s    164746
    30s      11027     99.72    100.00       2.76s       11323        65.6%     18883       19358    16199    278  553ms  976ms    164975
    40s      11062     99.22    100.00       2.25s       11422        65.6%     18785       18990    14761      0  543ms  965ms    166764
    50s      10980    100.00    100.00       2.69s       11266        65.8%     18892       18717    12082      1  535ms  944ms    169902
   1m0s      11023    100.00    100.00       2.14s       11308        65.7%     18726       18844    13122      6  554ms  937ms    162301

  until  ms a hand-in  relays: cores  half %  last %  auditors: cores  half %  last %  machines not idle: half %  90%  stolen %  rig: cores  late by
    10s          6.44           43.7       9     148             27.1      34      44                         49   68         8        11.8     33ms
    20s          7.01           46.6      10     154             30.2      37      51                         51   66         6        12.6     39ms
    30s          6.81           44.9      10     148             30.2      38      47                         50   65         6        11.5     21ms
    40s          6.61           43.2       9     147             29.9      37      46                         49   66         6        11.3     15ms
    50s          6.61           43.3       9     149             29.2      36      47                         47   59         5        11.9     54ms
   1m0s          6.37           41.5       9     136             28.8      35      46                         48   59         6        11.0     40ms

  the rig's  processes  cores  late by up to
    drivers         12  11.68           22ms
The rig kept up: it was never more than 54ms late.
```

## After the heartbeat, the whole almanac and the overload's cuts

The questions for the same 99 machines: what does a mature hand-in cost now, among quiet relays and with 80 ms between zones? Is the fork that got `retry` still lost? At what rate does something give, and what?
