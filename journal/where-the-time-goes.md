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

The product is 12530e03. The layout is the same, but the twelve drivers and the nine busiest relays' machines have eight cores. In `cold` and `mature` the six busiest relays use one.
The hosts took 9 to 13% of the median machine, and over half of the worst. Each column is one run. The history now has all 12.8 million heads, so the rig's mature network is also a warmer one than before.

| | `cold`, 11,000 a second | `mature`, 11,000 | `ramp-peak`, its 40 s at 110,000 | The limit |
|---|---|---|---|---|
| Exposure: half, 90%, last | 1.8, 2.5, 3.7 s; all out | 1.6, 2.3, 4.0 s | last 3.9 s | 0.8 s typical, 1.15 s last |
| Acknowledgement: typical, slowest 1% | 332 ms, 1.3 s | 168 ms, 268 ms | 91.6% in 2 s | 0.16 s |
| Heads that end at the door | 56% | 99.1% | 99.8% | |
| Hand-ins that wait for custody | 83% | 1.4% | | |
| CPU of all nodes for a hand-in | 7.2 ms | 3.6 ms | 0.70 ms | 0.6 ms cold, 0.1 mature |
| Frames for a hand-in | 17 | 6.3 | 0.7 | |
| Relays up to the 90%: computing, kernel, run queue, idle | 8, 3, 19, 70% | 3, 2, 5, 91% | | |
| Auditors, the same | 27, 9, 28, 36% | 14, 6, 11, 69% | | |
| The rig was late by up to | 78 ms | 85 ms | **26 s** | |

1. **A mature hand-in now waits only for the wire.** Its 168 ms are two round trips. Of its time at the relay, 4.5 ms is the fixed delay that hides a look-up.
2. **Most of what a mature network spends does not depend on its clients.** From 11,000 to 160,000 hand-ins a second, all nodes go from 39 cores to 86. So one more hand-in costs about 0.33 ms, and 35 cores are fixed.
   The homes get 9,100 heads a second at every load, of which honest relays offer about 1,000. The rest are the liars' replays. Homes judge those afresh, with 7,000 to 8,000 requests a second to the logs, although the almanac has them. That is the next thing to remove.
3. **Nothing collapsed.** At 160,000 a second the relays took 137,000 to 149,000 requests, the worst fork took 3.5 s, and within 20 s of the end every hand-in was on time again.
   The hand-ins that were late from 66,000 on are at least partly the rig's: two of its twelve drivers fell behind and shed clients, one on a host that took half of its time. The run does not show that the network would have served them.
4. **The tail is slow machines, and the wait at the first auditor.** The ramp's worst forks took 5.9, 5.5 and 5.2 s, all at only 11,000 a second. Each time the last auditor was on a machine that had lost 59 to 71% of its time. But 3.2 to 4.7 s passed before any auditor held them, and the record does not say where.
5. **The cold road is as dear as before,** and is still mostly custody and beats. No fork was lost this time. In the cold run the slowest 1% of evidence took 17.6 s to reach a node, though no fork's last auditor waited so long. That is not explained.

### Mature, after

```

                       half    90%   last           limit
  exposure of a fork   1.6s  2.32s  3.98s  825ms to 1.15s
     acknowledgement  168ms  188ms  2.06s           165ms
The slowest 1% of acknowledgements took over 268ms. 0 of 660581 hand-ins got none.
The limits: half a round of 657ms, or all of it, and 6 round trips of 82.7ms; 2 round trips.

  from a fork's hand-in until  forks   half    90%   last
           its relay answered     58  246ms  287ms  429ms
    held by the first auditor     58  1.18s  1.85s  3.27s
              by half of them     58  1.34s  1.96s   3.5s
                       by 90%     58  1.43s  2.02s  3.65s
                  by the last     58  1.52s  2.22s  3.98s
  proven by the first auditor     44  1.22s  1.52s  2.29s
              by half of them     44  1.36s   1.7s  2.42s
                       by 90%     44  1.42s  1.78s  2.48s
                  by the last     44  1.54s  1.82s   2.6s

        phase  a second    mean  typical     90%  slowest 1%  nodes' means: half     90%    last          at
      hand_in     11289  10.1ms   4.45ms  7.49ms       245ms              5.33ms  6.58ms   318ms    relay-21
      look_up     10560  5.02ms   4.52ms  6.99ms      19.2ms              4.23ms  5.25ms  54.6ms    relay-21
   check_wait      1714  25.5ms   9.03ms  64.8ms       276ms              28.4µs  22.7ms  39.6ms    relay-10
        check      1714   293µs    235µs   422µs      2.41ms              93.3µs   417µs   560µs    relay-21
      custody       163   289ms    240ms   500ms       1.37s               284ms   380ms   546ms    relay-21
       copies        59  6.53ms   5.76µs  13.7µs       137ms              29.3µs  81.2ms  81.2ms    relay-55
        offer       442   680ms    591ms   1.07s        2.9s               481ms   697ms   1.01s    relay-21
        round      1141   512ms    445ms   866ms       1.25s               488ms   623ms   761ms    relay-21
         trip      1114   948ms    860ms   1.42s       2.89s               941ms   1.12s   1.61s    relay-21
   hop_source       924  20.5ms    4.2ms  13.8ms       435ms              11.5ms   155ms   201ms     relay-8
  hop_carrier      4534  89.3ms   54.5ms  94.1ms       1.44s              42.4ms  64.3ms   593ms     relay-2
     hop_exit      8479  71.6ms   49.1ms   138ms       288ms              62.4ms  97.3ms   212ms    relay-21
    hop_entry      9158    18ms   13.9ms  28.2ms      94.5ms              13.7ms  19.4ms  43.8ms  auditor-42
     hop_home      9131   300ms    299ms   462ms       498ms               298ms   317ms   334ms  auditor-42
          log      8237  8.87ms   4.83ms  19.2ms      65.6ms              6.67ms  16.7ms  26.4ms  auditor-15
        store       885    98ms   89.8ms   135ms       233ms              92.4ms   119ms   138ms  auditor-41
     evidence       483   522ms    464ms   965ms       1.43s               525ms   571ms   783ms    relay-21
         send     73165  43.7µs   13.6µs    46µs       269µs                38µs    87µs   702µs    relay-21
         sync      5688  2.15ms    645µs  4.08ms      26.9ms              1.32ms  4.37ms  46.9ms    relay-21
Heads that ended at the door: 99.1%

  % of their cores' time  nodes  computing  kernel  run queue  idle  in writes to peers  in syncs
    relays up to the 90%    342        3.0     1.5        4.5  91.1                 0.2       1.2
              the others     38       12.3     5.9       33.0  48.8                 1.6       7.9
                 relay-2      1       56.0    11.2       88.1   0.0                 2.3       3.2
  auditors up to the 90%     72       14.4     5.9       11.1  68.6                 1.9       5.1
              the others      8       18.5     9.6       36.5  35.4                 5.6      19.9
              auditor-15      1       19.1    10.5       43.7  26.7                 8.0      28.6
  (The run queue adds up a node's threads. The last two columns overlap the others.)
A hand-in at its relay takes 10.1ms: look_up 46%, check_wait 38%, check 0%, custody 41%, copies 0%, the rest 0%
A head until its first offer takes 680ms: round 75%, the backlog and the beat 25%
From there to its receipt takes 948ms: hop_source 2%, hop_carrier 9%, hop_exit 8%, hop_entry 2%, hop_home 32%, the wires, repeats and the way back 47%

               99 machines  half  90%  last      at
               not idle, %    34   62    91  host89
  stolen by their hosts, %     9   34    58  host89
  µs for a signature check    65   80   103  host87

The last ones
  fork-39 (larger, 0s old, at second 39) took 3.98s: 3.27s until an auditor held it, 0s more for the proof, 703ms to spread
    its relay, relay-7: waited for others (19% busy, 6% in the run queue; on host19, 3% stolen, 54µs a check)
    the first auditor, auditor-6: waited for others (18% busy, 8% in the run queue; on host94, 9% stolen, 67µs a check)
    the last, auditor-15: a slower machine, a wait for a core (31% busy, 47% in the run queue; on host95, 53% stolen, 70µs a check)
  fork-8 (old, 1167h43m24s old, at second 8) took 2.6s: 2.2s until an auditor held it, 92.6ms more for the proof, 311ms to spread
    its relay, relay-194: waited for others (4% busy, 0% in the run queue; on host39, 1% stolen, 64µs a check)
    the first auditor, auditor-43: waited for others (20% busy, 14% in the run queue; on host26, 3% stolen, 74µs a check)
    the last, auditor-1: a slower machine, a wait for a core (30% busy, 39% in the run queue; on host29, 36% stolen, 55µs a check)
  fork-24 (old, 919h3m48s old, at second 24) took 2.49s: 1.44s until an auditor held it, 88.1ms more for the proof, 963ms to spread
    its relay, relay-37: waited for others (6% busy, 1% in the run queue; on host14, 1% stolen, 69µs a check)
    the first auditor, auditor-66: waited for others (16% busy, 6% in the run queue; on host93, 3% stolen, 69µs a check)
    the last, auditor-24: a slower machine, a wait for a core (26% busy, 44% in the run queue; on host92, 56% stolen, 65µs a check)
  1% of hand-ins took over 1.22s at relay-21: a slower machine, a wait for a core (21% busy, 88% in the run queue; on host89, 58% stolen, 68µs a check)
  1% of hand-ins took over 1.19s at relay-75: a slower machine, a wait for a core (15% busy, 85% in the run queue; on host89, 58% stolen, 68µs a check)
  1% of hand-ins took over 1.18s at relay-183: a slower machine, a wait for a core (13% busy, 86% in the run queue; on host89, 58% stolen, 68µs a check)

  until  offered/s  in 1 s %  in 2 s %  worst fork  requests/s  at the door  offers/s  receipts/s  backlog  spare  round   trip  frames/s
    10s      11004     99.35    100.00        2.6s       11259        99.0%       912         972     1279      0  580ms  1.09s     71998
    20s      10962     99.71    100.00       2.47s       11282        98.7%      1350        1358     2896      0  523ms     1s     72921
    30s      11027     99.94    100.00       2.49s       11292        99.0%       949        1200     2454      2  481ms  948ms     68811
    40s      11061    100.00    100.00       3.98s       11334        99.3%       775        1189      375      0  518ms  888ms     67955
    50s      10980    100.00    100.00       2.32s       11237        99.3%       758         978      274      6  479ms  869ms     69114
   1m0s      11023    100.00    100.00       1.84s       11332        99.2%       788         990      382      0  487ms  879ms     67598

  until  ms a hand-in  relays: cores  half %  last %  auditors: cores  half %  last %  machines not idle: half %  90%  stolen %  rig: cores  late by
    10s          3.67           22.9       4      66             17.4      21      30                         31   57        10         8.7     64ms
    20s          3.67           22.7       4      67             17.5      21      31                         34   61        14         8.8     75ms
    30s          3.67           23.3       4      72             17.1      21      30                         39   67        18         8.6     65ms
    40s          3.48           22.1       4      70             16.3      20      30                         34   68        16         8.5     85ms
    50s          3.52           21.8       4      63             16.8      21      32                         30   66        13         8.5     29ms
   1m0s          3.29           20.4       4      64             15.8      19      29                         26   64        11         8.2     36ms

  the rig's  processes  cores  late by up to
    clients         12   4.88           39ms
       logs         12   2.08           34ms
   observer         12   1.58           32ms
The rig kept up: it was never more than 85ms late.
```

### In steps to 160,000 a second

```

                        half    90%    last           limit
  exposure of a fork   1.74s  3.26s   5.88s  815ms to 1.14s
     acknowledgement  88.6ms  213ms  1m6.3s           162ms
The slowest 1% of acknowledgements took over 24.2s. 628827 of 12937437 hand-ins got none.
The limits: half a round of 657ms, or all of it, and 6 round trips of 81.2ms; 2 round trips.

  from a fork's hand-in until  forks   half    90%   last
           its relay answered    198  254ms  413ms  3.17s
    held by the first auditor    198  1.15s  2.25s  4.73s
              by half of them    198  1.26s  2.37s  4.81s
                       by 90%    198  1.37s  2.49s  4.88s
                  by the last    198  1.55s  2.84s  5.22s
  proven by the first auditor    149  1.15s  2.18s   4.9s
              by half of them    149  1.26s  2.29s  4.98s
                       by 90%    149  1.36s  2.35s  5.06s
                  by the last    149   1.6s  3.01s  5.88s

        phase  a second    mean  typical     90%  slowest 1%  nodes' means: half     90%    last          at
      hand_in     60824    15ms   4.65ms    11ms       293ms              4.95ms  9.37ms   307ms    relay-24
      look_up     60192  13.6ms   4.63ms    10ms       281ms               4.5ms  8.39ms   209ms    relay-24
   check_wait      1597   113ms   6.22ms   218ms       2.09s                22µs  83.8µs   363ms    relay-10
        check      1597   264µs    233µs   422µs      1.32ms               128µs   315µs  10.3ms   relay-365
      custody       116   198ms    155ms   421ms       523ms               101ms   195ms   708ms    relay-24
       copies        25   419ms    227ms   1.08s       1.47s               103ms   131ms   967ms    relay-55
        offer       476   466ms    388ms   865ms       1.62s               370ms   465ms   694ms     relay-9
        round      1356   443ms    386ms   757ms       1.38s               368ms   438ms   811ms    relay-24
         trip      1156   940ms    889ms    1.4s       2.71s               1.03s   1.12s   1.78s    relay-24
   hop_source       930  24.1ms   2.44ms  9.14ms       473ms               180ms   241ms   364ms   relay-276
  hop_carrier      3722   145ms   58.8ms   227ms       1.53s              47.2ms  62.3ms   1.01s     relay-2
     hop_exit      8471   109ms   49.9ms   182ms       1.09s              61.5ms  97.7ms   384ms    relay-10
    hop_entry      9167  19.1ms   13.8ms  29.8ms       118ms              14.5ms  20.5ms  37.8ms  auditor-73
     hop_home      9157   313ms    306ms   469ms       696ms               301ms   360ms   404ms  auditor-21
          log      6773  25.8ms   6.48ms  37.3ms       312ms              12.5ms  44.3ms   143ms  auditor-21
        store       891   103ms   90.5ms   141ms       323ms                98ms   138ms   152ms  auditor-57
     evidence       481   696ms    552ms   977ms       3.32s               698ms   771ms   1.14s    relay-24
         send     67956  51.2µs   14.5µs  47.4µs       387µs              46.5µs   109µs  1.07ms    relay-24
         sync      5856   2.3ms    639µs  4.52ms      27.6ms              1.87ms  4.58ms  49.1ms    relay-24
Heads that ended at the door: 99.7%

  % of their cores' time  nodes  computing  kernel  run queue  idle  in writes to peers  in syncs
    relays up to the 90%    342        5.3     2.3       13.3  79.2                 0.4       1.9
              the others     38       11.6     5.0       10.6  72.8                 0.3       1.1
                 relay-1      1       22.7     8.7       15.6  53.0                 0.0       0.1
  auditors up to the 90%     72       14.1     5.6       12.2  68.1                 1.9       6.6
              the others      8       19.5     7.9       24.6  48.1                 4.4      14.1
              auditor-12      1       23.3     7.5       14.2  55.0                 3.7       6.4
  (The run queue adds up a node's threads. The last two columns overlap the others.)
A hand-in at its relay takes 15ms: look_up 90%, check_wait 20%, check 0%, custody 3%, copies 1%, the rest 0%
A head until its first offer takes 466ms: round 95%, the backlog and the beat 5%
From there to its receipt takes 940ms: hop_source 3%, hop_carrier 15%, hop_exit 12%, hop_entry 2%, hop_home 33%, the wires, repeats and the way back 35%

               99 machines  half  90%  last      at
               not idle, %    44   65    84  host89
  stolen by their hosts, %    13   31    53  host66
  µs for a signature check    67   78    87  host87

The last ones
  fork-8 (old, 1167h43m24s old, at second 8) took 5.88s: 4.21s until an auditor held it, 134ms more for the proof, 1.53s to spread
    its relay, relay-323: waited for others (3% busy, 1% in the run queue; on host55, 1% stolen, 70µs a check)
    the first auditor, auditor-31: a slower machine (24% busy, 16% in the run queue; on host30, 21% stolen, 86µs a check)
    the last, auditor-46: a slower machine, a wait for a core (32% busy, 53% in the run queue; on host31, 70% stolen, 67µs a check)
  fork-10 (smaller, 147h7m49s old, at second 10) took 5.46s: 3.15s until an auditor held it, 145ms more for the proof, 2.17s to spread
    its relay, relay-381: a slower machine (6% busy, 22% in the run queue; on host89, 50% stolen, 65µs a check)
    the first auditor, auditor-7: waited for others (17% busy, 3% in the run queue; on host32, 0% stolen, 67µs a check)
    the last, auditor-46: a slower machine, a wait for a core (33% busy, 53% in the run queue; on host31, 71% stolen, 67µs a check)
  fork-188 (old, 1981h26m28s old, at second 188) took 5.16s: 4.73s until an auditor held it, 168ms more for the proof, 268ms to spread
    its relay, relay-22: waited for others (8% busy, 3% in the run queue; on host19, 2% stolen, 63µs a check)
    the first auditor, auditor-17: waited for others (16% busy, 5% in the run queue; on host61, 5% stolen, 77µs a check)
    the last, auditor-78: a slower machine, a wait for a core (23% busy, 46% in the run queue; on host92, 59% stolen, 53µs a check)
  1% of hand-ins took over 26.6s at relay-316: waited for others (5% busy, 14% in the run queue; on host8, 19% stolen, 64µs a check)
  1% of hand-ins took over 26s at relay-220: waited for others (6% busy, 8% in the run queue; on host23, 8% stolen, 72µs a check)
  1% of hand-ins took over 26s at relay-180: waited for others (7% busy, 7% in the run queue; on host78, 7% stolen, 71µs a check)

  until  offered/s  in 1 s %  in 2 s %  worst fork  requests/s  at the door  offers/s  receipts/s  backlog  spare  round   trip  frames/s
    10s      10966    100.00    100.00       5.88s       11155        99.5%       595         612      454      0  764ms  1.02s     52849
    20s      11017    100.00    100.00       5.46s       11311        99.3%      1052        1048     2535      0  926ms  973ms     57088
    30s      32967    100.00    100.00       3.37s       32190        99.6%       847        1033     2423      0  525ms  942ms     58699
    40s      33072    100.00    100.00       4.33s       32346        99.6%       809        1206      612      0  460ms  907ms     60537
    50s      33033    100.00    100.00       2.42s       32273        99.6%       818        1006      526      0  432ms  890ms     61206
   1m0s      66068     99.89    100.00       3.83s       63615        99.7%       872        1012      781      0  465ms  991ms     62952
  1m10s      66137    100.00    100.00       3.01s       63696        99.7%       955        1105     1134      0  384ms  954ms     64808
  1m20s      65921     96.62     97.94       2.85s       63828        99.6%       987        1321     1133      0  396ms  983ms     70188
  1m30s     109975     91.21     91.88       3.93s      106733        99.7%      1415        1743     1270      0  469ms  1.01s     69891
  1m40s     109821     89.94     91.31       3.81s      101230        99.8%       959        1131     1464      0  363ms  989ms     72287
  1m50s     109950     91.17     91.69       3.37s       99595        99.8%      1002        1238     1069      0  342ms  965ms     70996
   2m0s     110008     90.72     91.68       2.58s      101037        99.8%      1015        1161     1401      0  344ms  965ms     69766
  2m10s     159891     87.77     88.80       3.49s      145308        99.8%       918        1237     1260      0  338ms  961ms     70617
  2m20s     160110     83.02     83.51       2.84s      137255        99.7%      1149        1330     2815      0  336ms  936ms     75269
  2m30s     159733     83.52     84.39       3.33s      148670        99.7%      1164        1872     1307      0  338ms  946ms     74273
  2m40s      11029     92.24     93.71       2.13s       20332        99.5%       912        1144     1058      4  399ms  859ms     61151
  2m50s      10983    100.00    100.00       2.47s       11535        99.4%       770         961      674      0  487ms  888ms     58882
   3m0s      11035    100.00    100.00       2.57s       11336        99.3%       817        1013      743      0  501ms  885ms     57797
  3m10s      11008    100.00    100.00       5.16s       11356        99.3%       754         952      875      0  468ms  852ms     62209
  3m20s      11021    100.00    100.00       2.18s       11684        99.3%       794        1002     1035      0  528ms  841ms     65792

  until  ms a hand-in  relays: cores  half %  last %  auditors: cores  half %  last %  machines not idle: half %  90%  stolen %  rig: cores  late by
    10s          3.84           24.6       5     136             17.5      21      34                         35   68        17         8.0    172ms
    20s          3.50           22.3       4     104             16.4      20      33                         30   62        14         7.5     51ms
    30s          1.42           31.0       6     175             15.8      19      32                         32   67        13        10.6    133ms
    40s          1.48           32.7       6     179             16.1      19      31                         33   59        13        10.5     42ms
    50s          1.48           32.9       6     176             16.1      20      31                         41   68        18        10.6     41ms
   1m0s          0.96           46.7       8     300             16.5      20      34                         51   76        23        16.0    283ms
  1m10s          0.96           46.2       8     294             17.4      21      35                         48   78        23        15.7    566ms
  1m20s          0.97           45.9       8     284             18.0      22      36                         45   80        20        15.5   2.614s
  1m30s          0.70           59.6      10     415             17.4      21      35                         49   80        16        21.1   5.921s
  1m40s          0.69           58.4       9     383             17.6      20      35                         48   80        17        20.4  25.944s
  1m50s          0.69           58.5       9     401             17.3      20      33                         52   80        19        19.2  24.225s
   2m0s          0.70           60.4      10     402             17.1      21      36                         51   81        19        18.8  15.092s
  2m10s          0.55           72.1      11     504             16.4      20      30                         54   85        16        24.3  12.084s
  2m20s          0.52           67.5      10     486             15.7      19      31                         47   80        13        24.4  12.439s
  2m30s          0.54           70.9      11     489             15.8      19      30                         46   81        11        24.0   6.339s
  2m40s          4.08           28.8       6      93             16.2      20      32                         27   63        11         9.7   2.956s
  2m50s          3.64           24.5       5      84             15.5      18      32                         29   65        13         6.5     30ms
   3m0s          3.51           24.2       5      89             14.6      18      27                         29   61        14         6.5     40ms
  3m10s          3.53           23.5       5      81             15.4      19      30                         28   59        11         6.5     32ms
  3m20s          3.49           23.4       4      80             15.1      18      31                         25   54         9         6.4     32ms

  the rig's  processes  cores  late by up to
    clients         12  10.92         2.387s
       logs         12   1.70           72ms
   observer         12   1.50           94ms
THE RIG WAS LATE, by up to 25.944s, and shed 545369 hand-ins. The times of those intervals are partly its own.
```

### Cold, after

```

                       half    90%   last           limit
  exposure of a fork  1.84s  2.54s  3.65s  820ms to 1.15s
     acknowledgement  332ms  569ms     3s           164ms
The slowest 1% of acknowledgements took over 1.27s. 0 of 660584 hand-ins got none.
The limits: half a round of 657ms, or all of it, and 6 round trips of 81.9ms; 2 round trips.

  from a fork's hand-in until  forks   half    90%   last
           its relay answered     58  360ms  478ms  540ms
    held by the first auditor     58  1.09s   1.9s  3.34s
              by half of them     58  1.21s  1.99s  3.42s
                       by 90%     58  1.29s  2.05s  3.49s
                  by the last     58  1.55s  2.46s  3.65s
  proven by the first auditor     44  1.16s  1.43s  2.06s
              by half of them     44  1.27s  1.54s  2.21s
                       by 90%     44  1.39s  1.69s  2.28s
                  by the last     44  1.73s  2.28s  3.15s

        phase  a second    mean  typical     90%  slowest 1%  nodes' means: half     90%    last          at
      hand_in     11213   176ms    167ms   376ms       509ms               212ms   235ms   265ms    relay-31
      look_up     10587  3.41ms   2.56ms  6.84ms      30.3ms              2.05ms  3.47ms    26ms    relay-10
   check_wait     11161    35ms   13.8µs  39.5ms       877ms              48.1µs   130µs   384ms    relay-10
        check     11161   171µs   87.8µs   261µs       1.6ms               130µs   227µs   875µs   relay-396
      custody      9266   204ms    187ms   378ms       491ms               235ms   250ms   307ms    relay-31
       copies       419  32.7ms   26.6µs   113ms       281ms              20.8ms  42.7ms   125ms     relay-5
        offer     23462   600ms    590ms   931ms       1.32s               577ms   645ms   796ms   relay-350
        round     24219   578ms    572ms   916ms       1.14s               566ms   628ms   785ms   relay-350
         trip     24104   1.03s    985ms   1.45s       2.65s               990ms   1.05s   1.15s    relay-10
   hop_source     25633    36ms   4.37ms  71.6ms       486ms              1.26ms  5.31ms  87.6ms     relay-2
  hop_carrier     22003  87.1ms   48.1ms  92.4ms       976ms              45.1ms  57.1ms   1.77s     relay-2
     hop_exit     33267  97.2ms   62.2ms   148ms       972ms              66.7ms  90.6ms   555ms    relay-10
    hop_entry     34750  30.5ms   14.6ms  67.4ms       217ms              22.8ms  44.1ms   123ms  auditor-51
     hop_home     34919   349ms    342ms   490ms       977ms               326ms   437ms   548ms  auditor-51
          log     22094    15ms   6.64ms    36ms       135ms              10.8ms  27.3ms  59.1ms  auditor-24
        store       890   130ms    107ms   200ms       488ms               120ms   195ms   233ms  auditor-35
     evidence       460   991ms    590ms   1.17s       17.6s               992ms   1.22s   1.43s  auditor-69
         send    200706  45.7µs   12.7µs  40.7µs       331µs              35.9µs  90.6µs   161µs  auditor-78
         sync     13139  2.23ms    668µs  4.57ms      28.1ms              1.44ms  5.06ms  13.1ms    relay-50
Heads that ended at the door: 56.1%

  % of their cores' time  nodes  computing  kernel  run queue  idle  in writes to peers  in syncs
    relays up to the 90%    342        8.3     3.0       19.0  69.7                 1.1       5.1
              the others     38       21.5     6.7       42.0  29.7                 3.1      10.6
                 relay-2      1       81.0    12.6      109.7   0.0                10.3      15.7
  auditors up to the 90%     72       27.0     9.1       27.8  36.1                 4.5       8.3
              the others      8       35.5    12.1       44.9   7.5                11.9      21.7
              auditor-42      1       37.5    12.5       50.1   0.0                16.1      29.9
  (The run queue adds up a node's threads. The last two columns overlap the others.)
A hand-in at its relay takes 176ms: look_up 2%, check_wait 20%, check 0%, custody 96%, copies 1%, the rest 0%
A head until its first offer takes 600ms: round 96%, the backlog and the beat 4%
From there to its receipt takes 1.03s: hop_source 3%, hop_carrier 8%, hop_exit 9%, hop_entry 3%, hop_home 34%, the wires, repeats and the way back 42%

               99 machines  half  90%  last      at
               not idle, %    51   71    97   host4
  stolen by their hosts, %    10   30    57  host50
  µs for a signature check    66   79    91  host87

The last ones
  fork-47 (larger, 0s old, at second 47) took 3.65s: 3.34s until an auditor held it, 0s more for the proof, 317ms to spread
    its relay, relay-3: a wait for a core (52% busy, 68% in the run queue; on host70, 6% stolen, 68µs a check)
    the first auditor, auditor-11: waited for others (37% busy, 28% in the run queue; on host64, 10% stolen, 69µs a check)
    the last, auditor-54: a slower machine (40% busy, 28% in the run queue; on host90, 31% stolen, 73µs a check)
  fork-19 (larger, 0s old, at second 19) took 3.32s: 1.69s until an auditor held it, 0s more for the proof, 1.62s to spread
    its relay, relay-274: waited for others (11% busy, 14% in the run queue; on host17, 12% stolen, 84µs a check)
    the first auditor, auditor-41: waited for others (32% busy, 21% in the run queue; on host63, 3% stolen, 75µs a check)
    the last, auditor-78: a slower machine, a wait for a core (42% busy, 58% in the run queue; on host92, 53% stolen, 60µs a check)
  fork-18 (smaller, 59h48m15s old, at second 18) took 3.15s: 1.78s until an auditor held it, 166ms more for the proof, 1.2s to spread
    its relay, relay-280: a slower machine, a wait for a core (14% busy, 59% in the run queue; on host20, 36% stolen, 55µs a check)
    the first auditor, auditor-79: a slower machine (33% busy, 17% in the run queue; on host28, 2% stolen, 88µs a check)
    the last, auditor-78: a slower machine, a wait for a core (42% busy, 58% in the run queue; on host92, 53% stolen, 60µs a check)
  1% of hand-ins took over 1.88s at relay-10: a slower machine, a wait for a core (58% busy, 48% in the run queue; on host20, 23% stolen, 55µs a check)
  1% of hand-ins took over 1.52s at relay-399: a slower machine, a wait for a core (13% busy, 47% in the run queue; on host89, 33% stolen, 66µs a check)
  1% of hand-ins took over 1.48s at relay-1: more work, a wait for a core (93% busy, 114% in the run queue; on host4, 4% stolen, 81µs a check)

  until  offered/s  in 1 s %  in 2 s %  worst fork  requests/s  at the door  offers/s  receipts/s  backlog  spare  round   trip  frames/s
    10s      11004     99.26    100.00       3.07s       11162        53.2%     28028       26142    19924     78  571ms  1.03s    199100
    20s      10962     93.89     99.85       3.32s       11058        52.8%     27193       25146    30676    254  583ms  1.03s    195243
    30s      11028     96.63     99.96       2.73s       11148        56.0%     26252       24060    22097    152  580ms  1.12s    192667
    40s      11061     99.53    100.00       2.12s       11216        57.6%     24686       23514    19202    300  584ms  1.04s    183918
    50s      10980    100.00    100.00       3.65s       11362        57.7%     24572       23317    15713    135  581ms  1.01s    183805
   1m0s      11023     99.93    100.00       1.97s       11330        59.3%     23033       22445    14785     55  572ms  955ms    171006

  until  ms a hand-in  relays: cores  half %  last %  auditors: cores  half %  last %  machines not idle: half %  90%  stolen %  rig: cores  late by
    10s          7.07           48.4      11      97             29.4      36      50                         46   74        11        12.3     28ms
    20s          7.39           50.9      12      93             30.1      37      52                         47   78        11        12.0     26ms
    30s          7.38           50.0      11      98             31.4      38      52                         53   78        16        12.3     78ms
    40s          7.40           51.3      12      97             30.5      37      51                         57   80        18        11.7     38ms
    50s          7.17           49.1      11      94             29.6      36      51                         53   79        14        11.2     11ms
   1m0s          6.71           46.3      10      94             27.8      34      49                         42   72        11        10.7     25ms

  the rig's  processes  cores  late by up to
    clients         12   6.00           26ms
       logs         12   4.14           28ms
   observer         12   1.58           20ms
The rig kept up: it was never more than 78ms late.
```

## With drivers that keep up

The questions, which one machine cannot answer: with drivers that no longer make storms of their own, what share of 110,000 hand-ins a second does the network acknowledge in 2 s? What is left of the 35 cores that do not depend on the load?
Where does a slow fork wait before an auditor holds it? And at what rate does something give?

The machines are as before, but with 17 drivers of eight cores; an eighteenth was left idle, since its host took 46% of its time. Hosts took 1 to 3% of the median machine, against 9 to 13% last time, so some of the gain is theirs. Each row is one run.

| Mature, hand-ins a second | Product | In 2 s | Worst fork | CPU for a hand-in | Cores of all nodes |
|---|---|---|---|---|---|
| 11,000, with a connection for each, for 60 s | 8534f73d | all, in 1 s | 2.95 s; half 1.45 s | 2.5 ms (goal 1) | 27 |
| 110,000 for 120 s | the same | 99.9997% | 3.2 s | **0.53 ms** (goal 0.3) | 59 |
| then 150,000 for 30 s | | 99.999% | 2.4 s | 0.48 ms | 72 |
| 200,000 | | 99.994% | 2.2 s | 0.44 ms | 88 |
| 250,000 | | 99.96% | 3.3 s | 0.41 ms | 103 |
| 300,000 | | **99.3%** | 2.4 s | 0.40 ms | 119 |
| back at 11,000, for 40 s | | all | 2.2 s | 2.8 ms | 30 |
| 110,000 for 60 s | 750c7707 | **94.6%**; at 16 of 17 drivers 99.998% | 4.3 s | 0.54 ms | 60 |

The rig kept up in all but the last row, in which one driver's host took 70% of its time. [Drivers now pass their clients on](the-rig-apart.md#passing-clients-on). The ten minutes were not run here.

1. **The busiest relay's machine gives first, and softly.** It tops out at 26,000 hand-ins a second, which is that relay's share of 170,000. The relay then has 5.6 of its 8 cores, and the tunnel and kernel most of the rest.
   Its other clients find its proxy full and go to their next relay, so the network goes on to 250,000. The one-core relays ranked 10 to 20 are short of CPU by then too, since each shares a machine with six others. The median machine is still a third idle at 300,000.
   Over the whole rise, 12% of hand-ins needed a second relay. The scenario as a whole fails, for its 300,000.
2. **The cost misses its goal by 1.8 times, and is five times the limit of 0.1 ms.** Of 59 cores, about 26 do not depend on the load: 12 at the 350 quiet relays, 9 at the auditors, and most of the rest at the liars' three targets. One more hand-in costs 0.3 ms, which alone is the goal.
   No profile has a large item. At the busiest relay, look-ups in pages are a third, the answer and the question of copies a fifth, and sockets a sixth. The second build took that relay from 245 to 171 µs a hand-in, while its host also took less, and left the sum as it was.
3. **A slow fork is one that a liar swallowed.** In the rise liars swallowed 19 of 278, and each loss cost about 0.9 s. No other fork took over 2 s to reach an auditor. A trip now takes 0.6 s and not 0.94, so a relay usually repeats after about one second and not two. That very likely was the 3 to 5 s of the last table.
4. **Most relays still wait 4 ms for each look-up.** They may skip that only while the system has all pages in its cache. On the same 8 of 60 machines it did, in both builds. On the others it went within a minute, with gigabytes free, and each run read about the whole almanac again.
   I first blamed the scrub, which the second build had already changed. The likely cause is [the machines' own reclaim of idle memory](page-look-up.md).
5. **The busiest relay's own clients probably waited for the collector.** At 110,000 its hand-ins took 9 ms on average, of which look-ups were 0.7. A dump of its goroutines at 300,000 had 584 stopped at a request's first allocations. In the second build, which allocates less, they took 0.1 ms.
6. **The checker is in the cost.** One of its look-ups makes about 79 calls among 80 auditors, not the 8 of a small network. In `mature` those are a third of all frames, and its polls are a sixth of an auditor's CPU.

### In steps to 300,000 a second

```
                        half    90%   last           limit
  exposure of a fork   1.23s  1.68s  3.29s  516ms to 549ms
     acknowledgement  90.6ms  307ms  24.2s           161ms
The slowest 1% of acknowledgements took over 1.04s. 720 of 40634380 hand-ins got none.
The limits: half a round of 65.7ms, or all of it, and 6 round trips of 80.5ms; 2 round trips.

  from a fork's hand-in until  forks   half    90%   last
           its relay answered    278  248ms  327ms   2.3s
    held by the first auditor    278  899ms   1.4s  2.88s
              by half of them    278  998ms  1.53s  2.96s
                       by 90%    278  1.06s  1.58s  3.03s
                  by the last    278  1.12s  1.64s  3.18s
  proven by the first auditor    209  848ms  1.28s  2.89s
              by half of them    209  1.09s  1.48s  3.06s
                       by 90%    209  1.15s  1.54s  3.19s
                  by the last    209  1.21s  1.63s  3.29s

  offers that liars swallowed  forks  held by the first auditor: half    90%   last
                            0    259                            864ms  1.22s  1.99s
                            1     19                            1.76s   2.8s  2.88s

        phase  a second    mean  typical     90%  slowest 1%  nodes' means: half     90%    last          at
      hand_in    141365  19.6ms   4.01ms  22.8ms       352ms              5.08ms  20.6ms   311ms    relay-14
      look_up    140847  16.6ms   3.88ms  17.4ms       330ms              4.75ms  19.8ms   159ms    relay-10
   check_wait      1410   163ms   8.53ms   420ms       2.73s              24.4µs  91.9µs   448ms    relay-10
        round      1008   381ms    294ms   486ms       2.59s               302ms   338ms   2.59s    relay-14
         trip       576   761ms    612ms   964ms       4.83s               702ms   832ms   3.56s    relay-14
     hop_home      1716   171ms    148ms   324ms       483ms               144ms   230ms   298ms  auditor-12
     evidence       493   645ms    620ms   970ms       1.48s               640ms   702ms   1.48s    relay-14
Heads that ended at the door: 99.8%
Frames a second from all relays, without the replies to calls: heartbeat.beat: 5706, custody.store: 2094, round.ask: 1829, road: 1737, feed.pull: 1329, custody.lease: 1302, stream-control: 952
Frames a second from all auditors, without the replies to calls: road: 3039, home.keep: 1562, feed.pull: 1495, home.find: 1436, feed.wake: 1353, round.gather: 838, judge.tally: 438, judge.lend: 283

  % of their cores' time  nodes  computing  kernel  run queue  idle  in writes to peers  in syncs
    relays up to the 90%    342        6.7     3.0       17.9  72.3                 0.4       1.3
              the others     38       18.9     8.1       15.2  57.9                 0.4       0.8
                 relay-1      1       39.2    11.6       24.1  25.1                 0.0       0.3
  auditors up to the 90%     72        9.0     2.8        3.3  84.9                 0.9       1.6
              the others      8       11.5     4.2        4.9  79.5                 1.6       2.0
              auditor-46      1       16.2     6.5        6.4  70.9                 3.2       1.5
  (The run queue adds up a node's threads. The last two columns overlap the others.)
A hand-in at its relay takes 19.6ms: look_up 85%, check_wait 8%, check 0%, custody 2%, copies 4%, the rest 1%
A head until its first offer takes 516ms: round 74%, the backlog and the beat 26%
From there to its receipt takes 761ms: hop_source 13%, hop_carrier 40%, hop_exit 27%, hop_entry 2%, hop_home 22%, the wires, repeats and the way back 0%

              104 machines  half  90%  last      at
               not idle, %    40   58    77   host6
  stolen by their hosts, %     3    8    24  host85
  µs for a signature check    69   83    92  host11

The last ones
  fork-180 (old, 2233h27m41s old, at second 180) took 3.29s: 2.88s until an auditor held it, 15.3ms more for the proof, 402ms to spread
    answered at 264ms; relay-144 had a round at 92.1ms; relay-160 swallowed it at 535ms; relay-144 repeated some offer at 2.46s; auditor-4 asked the log at 2.8s
  fork-11 (larger, 0s old, at second 11) took 3.18s: 2.8s until an auditor held it, 0s more for the proof, 382ms to spread
    answered at 250ms; relay-385 had a round at 47.6ms; relay-335 swallowed it at 718ms; relay-385 repeated some offer at 2.06s
  fork-203 (larger, 0s old, at second 203) took 2.43s: 2.1s until an auditor held it, 0s more for the proof, 331ms to spread
    answered at 97.7ms; relay-110 had a round at 49.4ms; relay-100 swallowed it at 619ms; relay-110 repeated some offer at 1.59s
  1% of hand-ins took over 1.44s at relay-13: a wait for a core (37% busy, 33% in the run queue; on host14, 6% stolen, 76µs a check)
  1% of hand-ins took over 1.41s at relay-65: a slower machine, a wait for a core (17% busy, 48% in the run queue; on host60, 23% stolen, 59µs a check)
  1% of hand-ins took over 1.38s at relay-23: a wait for a core (32% busy, 31% in the run queue; on host52, 1% stolen, 76µs a check)

  until  offered/s  in 1 s %  in 2 s %  worst fork  requests/s  at the door  offers/s  receipts/s  backlog  spare  round   trip  frames/s
    30s     110128    100.00    100.00       1.49s      106076        99.8%       215         627      359      0  294ms  632ms     48413
   1m0s     110032     99.96    100.00        2.1s      105735        99.8%       264         583      213      0  286ms  631ms     50278
  1m30s     109894     99.99    100.00       1.54s      105488        99.8%       176         485      250      0  287ms  606ms     44720
   2m0s     109900     99.97    100.00       2.16s      105652        99.8%       253         576      300      0  283ms  598ms     49469
  2m30s     149887     99.65    100.00       2.14s      144397        99.8%       180         526      354      0  281ms  566ms     49223
   3m0s     199920     99.18     99.99       1.58s      194736        99.8%       258         594      306      2  303ms  628ms     59786
  3m30s     249940     98.65     99.96       2.43s      244292        99.8%       235         603      542      0  349ms  914ms     56675
   4m0s     299863     98.35     99.89       2.42s      298210        99.8%       317         694     1436      1  904ms   1.3s     58074
  4m30s      10998    100.00    100.00        1.8s       11289        99.3%        61         303       12      0  490ms  591ms     37284

  until  ms a hand-in  relays: cores  half %  last %  auditors: cores  half %  last %  machines not idle: half %  90%  stolen %  rig: cores  late by
    30s          0.50           45.9       7     377              9.5      11      23                         36   55         5        22.8     33ms
   1m0s          0.54           49.6       7     356              9.5      11      22                         34   55         4        19.5     25ms
  1m30s          0.53           49.3       7     386              8.9      11      23                         35   55         4        21.0     47ms
   2m0s          0.57           52.4       8     425              9.7      12      22                         37   53         4        18.8     43ms
  2m30s          0.47           61.2       9     448              9.4      11      23                         40   61         3        24.4     41ms
   3m0s          0.44           78.1      11     533             10.7      13      25                         50   73         4        31.4     88ms
  3m30s          0.41           92.6      13     560             10.7      13      24                         58   77         4        35.0    122ms
   4m0s          0.38          103.2      15     559             10.8      13      27                         63   81         4        40.0    148ms
  4m30s          2.60           19.6       4      90              9.0      11      15                         17   36         3         6.3      6ms

  the rig's  processes  cores  late by up to
    clients         17  21.49          130ms
       logs         17   0.79           57ms
   observer         17   1.68           34ms
The rig kept up: it was never more than 219ms late.
```

Of the intervals, every third is shown. The worst, at 300,000, had 98.9% in 2 s.

### Mature, at 11,000

```
                       half    90%   last           limit
  exposure of a fork  1.45s  1.92s  2.95s  810ms to 1.14s
     acknowledgement  164ms  173ms  473ms           160ms
The slowest 1% of acknowledgements took over 225ms. 0 of 660001 hand-ins got none.
The limits: half a round of 657ms, or all of it, and 6 round trips of 80.2ms; 2 round trips.

  from a fork's hand-in until  forks   half    90%   last
           its relay answered     58  245ms  252ms  391ms
    held by the first auditor     58  1.12s  1.58s  2.61s
              by half of them     58  1.23s  1.69s  2.71s
                       by 90%     58  1.33s  1.73s  2.76s
                  by the last     58  1.36s  1.76s   2.8s
  proven by the first auditor     44   1.1s  1.61s  2.62s
              by half of them     44  1.34s  1.85s  2.87s
                       by 90%     44  1.39s   1.9s  2.92s
                  by the last     44  1.42s  1.93s  2.95s

  offers that liars swallowed  forks  held by the first auditor: half    90%   last
                            0     54                            1.07s  1.46s  1.65s
                            1      4                            1.91s  2.61s  2.61s

        phase  a second    mean  typical     90%  slowest 1%  nodes' means: half     90%    last          at
      hand_in     11265  7.99ms   3.47ms  9.52ms       131ms              5.31ms  9.61ms    36ms    relay-41
      look_up     10548  5.34ms   3.61ms  9.11ms      71.7ms              4.19ms  8.81ms  23.5ms    relay-18
   check_wait      1688  36.9ms   13.5ms   111ms       295ms              29.1µs  45.3ms  45.3ms    relay-10
        round       362   463ms    448ms   807ms       981ms               439ms   500ms   510ms    relay-87
         trip       326   636ms    605ms   928ms       1.79s               675ms   781ms   878ms    relay-48
     hop_home      1405   164ms    144ms   295ms       479ms               144ms   273ms   292ms  auditor-73
     evidence       437   495ms    478ms   924ms       1.38s               494ms   541ms   625ms    relay-61
Heads that ended at the door: 99.3%
  % of their cores' time  nodes  computing  kernel  run queue  idle  in writes to peers  in syncs
    relays up to the 90%    342        2.5     1.0        2.6  93.9                 0.2       0.7
              the others     38       10.3     4.1        9.5  76.1                 0.3       0.9
                 relay-2      1       53.8    15.1       93.5   0.0                 1.1       3.0
  auditors up to the 90%     72        8.8     3.0        3.3  84.9                 1.1       1.3
              the others      8        9.8     4.5        6.4  79.3                 1.7       2.3
```

## Ten minutes at the peak

The questions for the same machines: does the peak hold for ten minutes, in which pages are bound and merged and memory can grow? And what do clients see when the busiest relay, two auditors and then a zone die at the peak?

The product is 0986c07e, on a new set of such machines. One driver was left idle, since its host took 47% of its time. Hosts took 11 to 12% of the median machine, and over half of the worst. Each row is one run.

| Mature | In 2 s | Forks: half, last | CPU for a hand-in | The checker |
|---|---|---|---|---|
| `mature`: 11,000 a second, on one-core relays | all, in 1 s | 1.53, 2.64 s | **2.95 ms** (goal 1) | passes |
| `peak`: 110,000 for ten minutes | 99.98%; worst minute 99.93% | 1.26, 2.76 s | **0.58 ms** (goal 0.3) | The five promises hold. **It fails relay-10's roll calls.** |
| `peak-faults`: the same, until the faults | 99.9% | last 3.4 s | 0.59 ms | |
| with the busiest relay and two auditors dead, for 50 s | 99.96% | last 3.6 s | 0.69 ms | |
| and a zone lost, for 70 s | **95.5%**; 3.9% got no acknowledgement | last 4.8 s, and **one of 13.3 s** just before the loss | 0.60 ms | The promises hold. Two relays fail roll calls. |

In both peaks a driver was at times up to 1.9 s late. None shed a client.

1. **The peak holds its two goals of time.** Of 66 million hand-ins, all were acknowledged. The three slowest forks had each been swallowed by a liar.
2. **The last ones are the busiest relays that have one core.** The scenario gives nine relays eight cores, where the target allows ten. The tenth is also a target of the liars' floods. It served 400 to 1,100 hand-ins a second of the 1,700 that it was offered, and took no new head for minutes.
   Nearly half of its CPU was the collector's, which [is a bug of its own](bugs/k982-almanac-has-no-share-of-memory.md). Its clients went to their next relay, and were in time.
3. **What stands between 0.58 and 0.3 ms** is as above: about 26 cores that do not depend on the load, and 0.3 ms for each hand-in on these machines. `mature` cost more than the last time, on hosts that took more, and with exits that carry more replays.
4. **A lost zone does not turn the network cold.** 99.7% of heads still ended at the door, and nothing acknowledged was lost. The late hand-ins are spread over all relays, and do not shrink with time.
   That fits clients whose every relay is dead (K216), but the record does not show it. The slow fork came in the second before the zone died, and so probably waited for its relay's lease of 12 s.

### The peak

```
                        half    90%   last           limit
  exposure of a fork   1.26s  1.86s  2.76s  523ms to 556ms
     acknowledgement  87.6ms  171ms  10.1s           163ms
The slowest 1% of acknowledgements took over 1.02s. 0 of 66004709 hand-ins got none.
The limits: half a round of 65.7ms, or all of it, and 6 round trips of 81.7ms; 2 round trips.

  from a fork's hand-in until  forks   half    90%   last
           its relay answered    199  256ms  351ms  1.74s
    held by the first auditor    199  827ms  1.37s  2.36s
              by half of them    199  935ms   1.5s  2.45s
                       by 90%    199     1s  1.58s  2.54s
                  by the last    199  1.08s  1.81s  2.74s
  proven by the first auditor    149  794ms   1.3s  2.37s
              by half of them    149  1.02s  1.46s  2.55s
                       by 90%    149   1.1s  1.54s  2.69s
                  by the last    149  1.23s  1.84s  2.76s

  offers that liars swallowed  forks  held by the first auditor: half    90%   last
                            0    183                            810ms  1.14s  2.06s
                            1     15                            1.93s  2.33s  2.36s
                            2      1                             1.7s   1.7s   1.7s

        phase  a second    mean  typical     90%  slowest 1%  nodes' means: half     90%    last          at
      hand_in    107397  12.2ms    4.3ms  12.7ms       195ms               4.9ms  8.22ms   510ms    relay-10
      look_up    106940  10.5ms   4.26ms  11.8ms       150ms              4.55ms  7.71ms   415ms    relay-10
   check_wait      1036   230ms   2.03ms   328ms       2.38s              28.7µs   113µs   1.75s    relay-10
        check      1036   350µs    264µs   513µs      2.53ms               151µs   328µs  6.27ms   relay-394
      custody       104   197ms    167ms   382ms       841ms              97.6ms   140ms   848ms    relay-10
       copies        67   472ms    256ms   1.31s        2.2s               120ms   294ms   1.07s    relay-21
        offer       616   322ms    306ms   475ms       693ms               304ms   362ms   2.33s    relay-43
        round       973   314ms    297ms   475ms       690ms               297ms   339ms   1.38s    relay-10
         trip       597   632ms    605ms   895ms       1.68s               669ms   808ms   1.42s    relay-10
   hop_source       213  44.6ms    356µs   191ms       491ms               123ms   186ms   303ms    relay-37
  hop_carrier       750   403ms   54.6ms   424ms       10.1s              45.1ms  57.3ms   1.56s     relay-2
     hop_exit      1496   183ms     62ms   171ms       2.91s              62.5ms  90.2ms   694ms    relay-10
    hop_entry      2382  13.2ms   12.4ms  17.6ms      66.1ms              12.8ms  14.2ms  19.3ms  auditor-64
     hop_home      2381   187ms    163ms   358ms       487ms               149ms   288ms   298ms   auditor-5
          log      2204  11.5ms   5.47ms  22.6ms      94.1ms               7.3ms  21.7ms  46.4ms   auditor-8
        store       779  90.3ms   87.3ms   114ms       150ms              89.4ms  97.1ms   102ms  auditor-42
     evidence       162   748ms    704ms   984ms       5.12s               749ms   835ms    1.4s    relay-10
         send     49841  56.4µs   17.6µs  50.4µs       504µs              49.7µs  97.5µs   452µs    relay-33
         sync      4291  2.26ms    654µs  4.31ms      27.3ms               1.8ms  4.56ms    29ms    relay-43
Heads that ended at the door: 99.8%

  % of their cores' time  nodes  computing  kernel  run queue  idle  in writes to peers  in syncs
    relays up to the 90%    342        6.1     2.8       16.4  74.7                 0.4       1.7
              the others     38       14.8     7.6       16.0  61.7                 0.3       1.0
                 relay-1      1       30.1    13.1       33.9  22.9                 0.1       0.4
  auditors up to the 90%     72        8.5     3.9        5.7  82.0                 1.1       3.3
              the others      8       11.8     6.9       14.7  66.6                 2.5       7.7
              auditor-46      1       15.1     7.2        9.4  68.2                 3.5       3.1
  (The run queue adds up a node's threads. The last two columns overlap the others.)
A hand-in at its relay takes 12.2ms: look_up 86%, check_wait 18%, check 0%, custody 2%, copies 2%, the rest 0%
A head until its first offer takes 322ms: round 98%, the backlog and the beat 2%
From there to its receipt takes 632ms: hop_source 7%, hop_carrier 64%, hop_exit 29%, hop_entry 2%, hop_home 30%, the wires, repeats and the way back 0%

              104 machines  half  90%  last      at
               not idle, %    47   66    83  host12
  stolen by their hosts, %    12   27    56  host12
  µs for a signature check    65   76    96  host66

  until  offered/s  in 1 s %  in 2 s %  worst fork  requests/s  at the door  offers/s  receipts/s  backlog  spare  round   trip  frames/s
   1m0s     110026     99.59    100.00       1.86s      106250        99.8%       233         612      453     11  317ms  669ms     44925
   2m0s     110005     99.29    100.00       1.61s      106979        99.7%       240         641      450      3  370ms  660ms     48817
   3m0s     110003     99.48    100.00       2.58s      106340        99.7%       205         597      392      4  291ms  625ms     49784
   4m0s     110040     98.95     99.99       1.99s      107377        99.8%       189         582      434      0  295ms  625ms     45886
   5m0s     109987     98.58     99.98       1.48s      107858        99.8%       215         595      492      5  357ms  641ms     49994
   6m0s     110098     98.78     99.99       1.51s      107797        99.8%       190         563      334      2  303ms  624ms     49052
   7m0s     110067     98.74     99.99        2.3s      108001        99.8%       186         581      493      2  295ms  593ms     49801
   8m0s     109991     98.49     99.98       2.44s      107968        99.8%       187         577      435      0  314ms  613ms     49033
   9m0s     110077     98.75     99.94       2.03s      107496        99.8%       192         540      337      8  333ms  612ms     47586
  10m0s     110019     98.65     99.99       1.29s      107822        99.8%       186         579      395      0  305ms  616ms     48044
```

### With faults

```
  until  offered/s  in 1 s %  in 2 s %  worst fork  requests/s  at the door  offers/s  receipts/s  backlog  spare  round   trip  frames/s
    10s     110012     97.73     99.76       3.26s      105692        99.7%       321         588      510      0  335ms  764ms     58614
    20s     110224     99.41    100.00       2.48s      107125        99.8%       258         578      398      4  358ms  718ms     54002
    30s     109881     99.56    100.00       3.44s       89378        99.8%       196         483      408      0  424ms  759ms     53500
    40s     109950     99.30    100.00       2.98s      106202        99.8%       299         572      357      0  356ms  716ms     66158
    50s     110105     98.63     99.98       3.62s      107021        99.7%       207         526      356      0  359ms  726ms     67038
   1m0s     109942     98.32     99.97       2.75s      108924        99.8%       239         486      390      1  356ms  732ms     67755
  1m10s     110067     98.51     99.98       1.63s      108689        99.8%       163         431      403      1  350ms  705ms     67163
  1m20s     109995     98.37     99.89       13.3s       72762        99.8%       175         388      234      1  363ms  707ms     44101
  1m30s     109998     93.58     95.88       1.94s      106224        99.8%       169         426      406     10  302ms  729ms     47388
  1m40s     110035     93.32     95.11       4.79s      105340        99.7%       203         432      375      5  396ms  850ms     79356
  1m50s     109813     93.44     95.01       3.92s      105566        99.7%       302         471     1516      8  712ms  1.17s     55987
   2m0s     110197     93.82     95.33       2.09s      105259        99.7%       295         533     2519      7   1.1s   1.9s     56055
  2m10s     109909     94.71     95.49       2.65s      104961        99.7%       330         613     1890      1  673ms  1.51s     52240
  2m20s     110157     95.17     95.90       1.98s      105574        99.7%       201         612      337      2  451ms  1.49s     46174
  2m30s     109942     94.96     95.97       2.76s      105326        99.7%       223         547      459      3  372ms  949ms     43251
```

## Before the road's redesign: a split, a power cut and 1,000 nodes

The questions for 99 four-core machines: where does a cold hand-in's time go now, in real profiles of quiet relays and auditors? Are forks out 10 s after a zone returns, and after all nodes lose their power? And does the median node cost a quarter more among 1,000 nodes than among 480?

The product is 8c79a3ea. The six busiest relays use one core each. Hosts took 2 to 3% of the median machine's time, and half of the worst one's. Each row is one run.

| Run | In 2 s | Forks: half, last | CPU for a hand-in | The median relay; auditor | The checker |
|---|---|---|---|---|---|
| `cold`, 11,000 a second | all | 1.40, 3.28 s | 6.29 ms, 15.0 frames | 10%; 33% of a core | passes |
| `mature`, 11,000 | all | 1.50, 2.61 s | 2.48 ms, 4.7 frames | 3%; 14% | passes |
| `thousand`: 900 relays and 100 auditors at 25,000 | all but one | 1.46, 2.93 s | 2.05 ms, 3.6 frames | 3%; 16% | passes |
| `power-cut`: all nodes, for 5 s | all again 15 s after the power | last 4.5 s after being ready, and 6.4 s later on | | | The promises hold. It fails the run, since four forks came while no relay ran. |
| `partition`: a zone, for two minutes | 76 to 90% meanwhile; **10% in the ten seconds after the heal** | **16 over 10 s after the heal, the last 71 s** | 6.6 ms | | The promises hold. **It fails** those forks, two relays' roll calls, and 0.33% that were never acknowledged. |

1. **A cold hand-in is mostly frames.** Of 165,000 a second, 83,000 were the road's, for 25,000 heads. Custody's parcels took 23,000, and the checker's own look-ups 19,000. A quarter of a quiet relay's time went into verifying new pages.
2. **A thousand nodes cost each about what 480 do.** Relays up to the 90% took 3.1% of a core against 3.3, and auditors 16.2 against 13.1.
3. **A zone that was cut off turned cold.** Its relays could not confirm the copies of public heads, so they sealed and mixed every one, and then said `retry`. After two minutes they held 330,000 in backlogs and a million spare ones. Forks waited behind those, and at the heal all machines were full for ten seconds.
   A public head gains nothing by that, since auditors have it. While seals fail, only one hand-in in two seconds now tries. In the simulation a cut-off relay mixed all of 2,400 such heads before, and now under a fifth.
   Not sealing them at all was the first idea. It would break the rule that a public head without copies is sealed, and a test of it.
4. **After the power cut, quiet relays were too patient.** Two forks that a liar had swallowed were repeated only after 5 s, one of them half a minute after all was calm.

### Cold

```
                       half    90%   last           limit
  exposure of a fork   1.4s  1.86s  3.28s  810ms to 1.14s
     acknowledgement  303ms  477ms  1.67s           161ms
The slowest 1% of acknowledgements took over 770ms. 0 of 660581 hand-ins got none.
The limits: half a round of 657ms, or all of it, and 6 round trips of 80.3ms; 2 round trips.

  from a fork's hand-in until  forks   half    90%   last
           its relay answered     58  377ms  412ms  868ms
    held by the first auditor     58  1.01s  1.58s  3.14s
              by half of them     58   1.1s  1.65s  3.22s
                       by 90%     58  1.17s  1.69s  3.26s
                  by the last     58  1.23s  1.72s  3.28s
  proven by the first auditor     44  1.06s  1.52s  1.95s
              by half of them     44  1.13s  1.64s  2.03s
                       by 90%     44  1.18s  1.74s  2.07s
                  by the last     44   1.4s  1.84s  2.33s

  offers that liars swallowed  forks  held by the first auditor: half    90%   last
                            0     55                            982ms  1.44s  1.79s
                            1      2                            1.73s  1.78s  1.78s
                            2      1                            3.14s  3.14s  3.14s

        phase  a second    mean  typical     90%  slowest 1%  nodes' means: half     90%    last          at
      hand_in     11278   157ms    148ms   322ms       488ms               195ms   213ms   233ms   relay-347
      look_up     10645   289µs   51.7µs   154µs      4.39ms              96.4µs   383µs  4.86ms   relay-345
   check_wait     10688  6.14ms   12.3µs  7.95ms       159ms              24.3µs  55.8µs  31.2ms    relay-10
        check     10688   146µs   84.7µs   245µs      1.34ms               109µs   168µs  1.14ms   relay-313
      custody      9159   191ms    175ms   341ms       485ms               223ms   235ms   260ms    relay-43
       copies       344  27.5ms   21.4µs  96.9ms       215ms              18.9ms  37.6ms   102ms   relay-123
        offer     24830   553ms    545ms   890ms       997ms               543ms   575ms   643ms    relay-97
        round     25364   535ms    531ms   875ms       990ms               535ms   564ms   618ms    relay-97
         trip     25330   953ms    965ms   1.41s       2.33s               924ms   974ms   1.02s     relay-2
   hop_source     26487  30.5ms    4.7ms  61.3ms       461ms              1.06ms  5.05ms  80.7ms     relay-2
  hop_carrier     22849  67.9ms   44.3ms  87.9ms       348ms              45.6ms  51.9ms   1.35s     relay-2
     hop_exit     32605  74.6ms   47.3ms   140ms       198ms              63.1ms  86.8ms   346ms    relay-38
    hop_entry     33958  24.1ms   14.6ms  48.6ms       111ms                23ms  27.9ms  41.1ms  auditor-31
     hop_home     33911   323ms    333ms   470ms       532ms               319ms   344ms   358ms  auditor-66
          log     22948  10.1ms    5.1ms  22.5ms      84.2ms              8.03ms  16.6ms  30.7ms  auditor-31
        store       909   104ms   92.1ms   145ms       279ms               100ms   123ms   136ms  auditor-66
     evidence       452   630ms    690ms   1.06s       1.47s               628ms   673ms   810ms   relay-358
         send    179478  32.3µs     11µs  39.6µs       233µs              28.1µs  51.6µs   207µs   relay-151
         sync     11472  1.38ms    595µs  2.56ms      15.1ms               937µs   2.5ms  13.7ms    relay-43
Heads that ended at the door: 55.8%

  % of their cores' time  nodes  computing  kernel  run queue  idle  in writes to peers  in syncs
    relays up to the 90%    342        6.9     2.6       12.7  77.7                 0.7       2.6
              the others     38       18.7     6.1       32.8  42.3                 2.2       7.1
                 relay-1      1       72.5    20.3      118.3   0.0                 8.2      16.4
  auditors up to the 90%     72       24.5     8.6       20.4  46.5                 2.8       4.7
              the others      8       30.6    11.4       31.1  26.8                 5.2      11.9
              auditor-27      1       32.7    10.8       13.5  43.0                 2.9       5.3
  (The run queue adds up a node's threads. The last two columns overlap the others.)
A hand-in at its relay takes 157ms: look_up 0%, check_wait 4%, check 0%, custody 98%, copies 1%, the rest 0%
```

### The partition

```
  until  offered/s  in 1 s %  in 2 s %  worst fork  requests/s  at the door  offers/s  receipts/s  backlog    spare  round    trip  frames/s
    10s      11004    100.00    100.00       14.5s       11245        99.3%        70         291      207        0  514ms   769ms     44260
    20s      10962     74.18     76.14       8.43s       11808        79.6%      3851        1260    54583      137  862ms   1.46s     84520
    30s      11027     73.13     76.65     1m30.1s       15469        80.1%      8422        1900   200592    24096  2.24s   1.15s    150364
    40s      11062     74.68     81.12       22.8s       15071        80.5%      3474         474   273366    86548  568ms   780ms    132035
    50s      10980     74.92     85.16       2.86s       15149        80.1%      1778         453   320491   180957  532ms   789ms    127032
   1m0s      11023     75.74     89.04       11.9s       15495        80.5%      1680         483   329689   307468  505ms   779ms    116439
  1m10s      11032     76.00     88.76       2.08s       15307        81.5%      1540         449   329477   436635  537ms   828ms    110769
  1m20s      10980     76.52     87.89       3.23s       15141        82.0%      1374         486   329769   556682  529ms   869ms    110178
  1m30s      10999     76.39     88.64       10.3s       15104        82.3%      1337         439   329618   678087  512ms   751ms     95074
  1m40s      11020     76.38     89.37       2.01s       15451        82.0%      1176         508   329488   780074  497ms   793ms     84201
  1m50s      11045     76.34     89.81        3.1s       15186        82.7%      1068         456   329720   877242  518ms   804ms     83310
   2m0s      11015     76.79     88.63       2.59s       15192        82.8%      1163         495   329679   974715  546ms   807ms     79593
  2m10s      11051     75.65     86.16       3.02s       15021        82.7%       957         454   319562  1014038  509ms   786ms     78192
  2m20s      10951      6.78     10.14       14.1s        6764        49.2%      7406        4211   306445   911453  1.45s  1m5.8s    136523
  2m30s      10961     51.33     58.69       3.93s       21968        92.6%     34000       25065   144141   963076  1.54s   19.6s    233934
  2m40s      11053     83.31     86.82       2.42s       15909        95.8%     36880       37654    52468   701241  1.51s   8.82s    189556
```

## The waist, and a cold peak

The questions for 105 machines: how many frames and cores do the new road, segments and custody save at full size? Do sixteen carriers of one core hold at a cold 44,000 a second? And does a cold network come back by itself after two minutes at 110,000?

The product is 936d2c33, with a pool of 100 carriers, and a custody beat of 500 ms that was taken out again. A signature check took 70 µs, where it had taken 51. Each is one run.

- `cold` cost 5.13 ms and 7.5 frames a hand-in, and its last fork took 2.65 s. Only 99.1% were acknowledged in 1 s, which ended that beat.
- `cold-peak` held 44,000 a second, with forks in 2.9 s and 2.7 ms a hand-in. At 110,000, receipts fell from 92,000 a second to 35,000, and stayed under 61,000 for 90 s after the load had dropped. Nine of 278 forks were not out at the end.
  [The carriers](the-narrow-waist.md#the-waist-under-overload) and [unresolved heads](a-slow-log-got-more-work.md) have what was found.

## The road's new code, at every load

The questions for the same machines: what does it cost to draw a round's carriers from all relays, which no log can time? Do the fixes cure the cold peak's slow drain, the cut-off zone, and the tenth relay of the mature peak? Why do clients go unserved when a zone is lost?

The first three rows are of 91d83ed7, and the others of 6b886514. Hosts took 10 to 14% of the median machine, and about half of the worst. Each row is one run.

| Run | In 2 s | Forks: half, last | CPU for a hand-in | The checker |
|---|---|---|---|---|
| `cold`, 11,000 a second | 99.999%; 99.6% in 1 s | 1.53, 2.70 s | **5.74 ms**, 9.6 frames (goals 2.5 and 6) | passes |
| `thousand`, 25,000 | 99.999% | 1.47, 3.29 s | 1.80 ms. Relays up to the 90% took 2.7% of a core against 2.9 among 480, and auditors 13.8 against 10.7. | passes |
| `partition` | 85 to 90% meanwhile; **16% in the ten seconds after the heal** | **8 over 10 s after the heal, the last 23 s** | 6.3 ms | The promises and roll calls hold. **It fails** those forks, and 0.31% that were never acknowledged. |
| `mature`, 11,000 | all; 99.999% in 1 s | 1.51, 2.46 s | **2.19 ms** (goal 1) | passes |
| `peak`, 110,000 for ten minutes | 99.990%; worst minute 99.93% | 1.21, 3.28 s | **0.47 ms** (goal 0.3) | passes |
| `peak-faults`, the busiest relay and two auditors dead | 99.97% or more | last 2.8 s | 0.52 ms, over the whole run | |
| and a zone lost | **97.6%** | last 2.5 s | | The promises and roll calls hold. It fails the share in time. |
| `cold-peak` at 44,000 | 98.6 to 99.7% | last **7.1 s** | 2.7 ms | |
| at 110,000 for two minutes | **29 to 87%** | last 122 s | | The promises hold. **It fails** 39 roll calls, and 20% that were never acknowledged. |

1. **The peak passes the checker.** Its tenth relay no longer stands out. The last hand-ins and the last fork were on machines that lost 30 to 58% of their time. Relays took 43 cores and auditors 8, and about 20 of those do not depend on the load.
2. **With a zone lost, the unserved clients are those whose four relays are all dead.** Of 173,000 that got no acknowledgement, 154,000 found every port closed. The rig's clients know four relays, drawn by popularity, and the dead had 43% of that.
3. **A cold network now works on at its capacity.** Receipts stayed between 89,000 and 103,000 a second, every fork got out, and 99.5% were in time again 40 s after the load fell, where the goal is 10.
   Timely acknowledgements fell to 32,000 a second, though. The machines were 90% busy, the rig ran up to 6 s late, and the road sent 250,000 frames a second, since heads without credit leave their round's carriers.
4. **A heal is still a storm.** The cut-off zone held 37,000 heads and 220,000 spare ones, a fifth of the former number, and the forks of those two minutes came out three times sooner. But all machines were again full for ten seconds.
   In the first run's profiles about a fifth of that was TLS handshakes. Tours and dials that the rig's gates had held may explain them; that was not traced.
5. **What stands before a cold 2.5 ms.** Frames fell by over a third and CPU by a tenth, on machines that were a quarter slower. In the second run's profiles a third of a quiet relay verified new pages, which is 8 of 56 cores.
   Auditors took 22 cores: a sixth for tiles, an eighth for each other's records, and a twelfth for the observer. No other item is large.

### The peak, with the waist

```
                       half    90%   last           limit
  exposure of a fork  1.21s  2.02s  3.28s  518ms to 551ms
     acknowledgement   86ms  115ms  6.16s           162ms
The slowest 1% of acknowledgements took over 440ms. 0 of 66004721 hand-ins got none.
The limits: half a round of 65.7ms, or all of it, and 6 round trips of 80.9ms; 2 round trips.

  from a fork's hand-in until  forks   half    90%   last
           its relay answered    199  256ms  353ms  2.31s
    held by the first auditor    199  787ms  1.42s  2.88s
              by half of them    199  920ms  1.51s  2.95s
                       by 90%    199     1s  1.63s  3.03s
                  by the last    199  1.08s  1.77s  3.08s
  proven by the first auditor    149  922ms  1.46s  3.04s
              by half of them    149  1.03s  1.57s  3.13s
                       by 90%    149  1.12s  1.66s  3.21s
                  by the last    149  1.28s  2.02s  3.28s

  offers that liars swallowed  forks  held by the first auditor: half    90%   last
                            0    186                            771ms  1.21s  2.88s
                            1     12                            1.85s  2.05s   2.2s
                            2      1                            1.81s  1.81s  1.81s

        phase  a second    mean  typical     90%  slowest 1%  nodes' means: half     90%    last          at
      hand_in    106296    10ms   4.25ms   9.4ms       121ms              5.59ms  10.1ms   244ms    relay-30
      look_up    105629  7.98ms   4.23ms  9.19ms       103ms              5.25ms     9ms   144ms    relay-30
   check_wait      1558  64.4ms   4.05ms   135ms       1.11s              23.5µs  80.6µs   211ms    relay-10
        check      1558   313µs    276µs   477µs      1.35ms               120µs   239µs  2.94ms    relay-62
      custody       117   232ms    172ms   452ms       1.39s              94.6ms   136ms   827ms    relay-11
       copies       121   669ms    384ms   1.58s       4.39s               106ms   155ms   1.22s    relay-11
        offer       550   306ms    276ms   469ms       691ms               317ms   505ms   1.73s    relay-11
        round       856   305ms    280ms   477ms       688ms               315ms   499ms   1.16s    relay-11
         trip       536   509ms    465ms   820ms       1.53s               621ms   689ms      2s    relay-11
   hop_source       223   109ms    609µs   422ms       873ms               221ms   271ms   700ms    relay-81
  hop_carrier       820  69.4ms   48.8ms  93.7ms       435ms              45.2ms  53.7ms   149ms    relay-10
    hop_entry       703  14.7ms   12.4ms    15ms      98.3ms              26.4ms  40.1ms  49.4ms  auditor-14
     hop_home      1481   224ms    199ms   426ms       495ms               208ms   228ms   274ms  auditor-11
          log      1779    11ms   5.64ms  23.9ms      86.2ms              10.4ms  14.8ms    19ms  auditor-21
        store       572  91.5ms   87.7ms   119ms       164ms              91.2ms    98ms   102ms  auditor-75
     evidence       162   605ms    609ms   986ms       1.47s               600ms   671ms   1.18s    relay-30
         send     43003  51.3µs   18.3µs  48.9µs       462µs              40.1µs  72.1µs  1.21ms    relay-30
         sync      3925  2.39ms    636µs  4.27ms      27.6ms              1.79ms  4.66ms  67.5ms    relay-30
Heads that ended at the door: 99.8%

  % of their cores' time  nodes  computing  kernel  run queue  idle  in writes to peers  in syncs
    relays up to the 90%    342        4.9     2.0        9.4  83.7                 0.3       1.6
              the others     38       12.9     6.6       11.7  68.8                 0.3       1.3
                 relay-1      1       23.9    12.2       26.1  37.9                 0.0       0.1
  auditors up to the 90%     72        6.9     3.0        4.2  85.9                 0.9       2.9
              the others      8        9.9     5.6       10.3  74.2                 2.0       5.8
              auditor-46      1       13.0     6.7        9.5  70.8                 3.7       3.7
  (The run queue adds up a node's threads. The last two columns overlap the others.)
A hand-in at its relay takes 10ms: look_up 79%, check_wait 9%, check 0%, custody 3%, copies 8%, the rest 1%
A head until its first offer takes 306ms: round 100%, the backlog and the beat 0%
From there to its receipt takes 509ms: hop_source 21%, hop_carrier 14%, hop_entry 3%, hop_home 44%, the wires, repeats and the way back 18%

              105 machines  half  90%  last      at
               not idle, %    42   59    84  host90
  stolen by their hosts, %    12   26    51  host90
  µs for a signature check    65   78    95  host49
```

### The cold peak

```
  until  offered/s  in 1 s %  in 2 s %  worst fork  requests/s  at the door  offers/s  receipts/s  backlog   spare  round   trip  frames/s
    10s      43881     96.23     98.64       3.46s       42606        49.8%    101681       74171   120431     710  534ms  1.25s    283806
    20s      44039     97.84     99.45       3.21s       43668        54.9%    102878       86075    69174     458  491ms  1.22s    282584
    30s      44081     98.33     99.61       7.13s       43414        58.0%     94644       73547    79858      48  471ms  1.05s    253146
    40s      44049     98.68     99.74       5.13s       43372        60.8%     86237       72478    54269    1755  425ms  929ms    237800
    50s     110098     67.74     87.06       11.4s      103335        63.7%    151433       95275   464172    9433  593ms  1.96s    391128
   1m0s     109965     29.97     55.12       27.5s       93366        65.3%    129767      101834   712680   11912  692ms  3.65s    452729
  1m10s     109990     26.28     48.65       55.2s      104132        64.9%    121386       93007  1067365   98874  620ms  4.23s    470734
  1m20s     110049     23.18     47.27        2m2s      122372        63.0%    126735       95360  1407099  182309  637ms  4.35s    469229
  1m30s     109994     20.39     42.26       29.5s      149719        60.7%    131014       97801  1615442  303458  576ms  4.58s    471047
  1m40s     109864     17.59     36.70       12.7s      164845        56.3%    129861       98562  1709913  536717  595ms   4.8s    480250
  1m50s     110119     14.42     30.37       11.5s      169800        52.3%    119722       94811  1687316  729991  709ms  5.46s    475269
   2m0s     109896     15.75     32.73       9.66s      197721        51.1%    118276       88606  1749936  870485  791ms   5.7s    457231
  2m10s     110108     17.46     34.56       57.7s      222884        50.8%    130128      103038  1693956  876568  693ms  5.74s    469063
  2m20s     110044     18.08     35.09       42.3s      242140        62.1%    128711      101579  1671638  869372  704ms  5.41s    463462
  2m30s     109980     18.01     34.17       38.6s      248761        73.4%    132958      102594  1623438  865226  619ms   5.2s    463101
  2m40s     109697     14.43     29.08       9.03s      206795        74.8%    120971       94357  1537630  866783  635ms  5.24s    432533
  2m50s      11173     41.92     67.16       6.91s      145119        63.7%    105292       88749  1388895  869657  778ms  5.43s    467972
   3m0s      11028     70.63     90.06       11.4s       57917        51.8%    129901      108117   878751  872256  704ms  4.21s    460926
  3m10s      11036     93.65     98.46        5.4s       13961         7.5%    128841      113100   156861  971968  574ms  2.54s    403204
  3m20s      10994     97.63     99.55       5.31s       11521         6.4%    119118       92515    49935  648153  625ms  1.59s    360192
  3m30s      10953     98.24     99.51       4.32s       11461       -14.1%    122018       98750    18913  267392  688ms  1.42s    352176
  3m40s      11035     98.65     99.77       3.58s       11492       -30.5%     92794       77953    17440  159295  658ms  1.42s    294744
  3m50s      11003     97.55     98.91       2.48s       11414       -14.8%     85733       70311    13706   77303  620ms  1.17s    276466
   4m0s      11041     98.62     99.59       1.92s       11792        -0.5%     62923       58918    13072   25026  610ms  898ms    174337
  4m10s      10964     99.24     99.95       1.55s       11713        12.8%     48743       46816    12749   20138  557ms  708ms    121074
  4m20s      10986     98.85     99.97       1.76s       11842        24.5%     41771       42264    11428    9724  599ms  667ms    105028
  4m30s      10992     99.77    100.00        1.6s       11092        32.5%     36941       34743    12082   19278  598ms  700ms    103659
  4m40s      11030     99.39     99.90       2.62s       11010        49.1%     29011       27686    12899    6624  610ms  727ms     98742
```
