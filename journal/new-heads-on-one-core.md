# New heads on one core

**Problem.** A relay should acknowledge new heads at twice the rate of a three-member etcd, and at moderate load within
10 ms at p99. At 500 new heads a second the first measurement had a median of 4 ms and a p99 of 56 to 74 ms, with the
core about half idle. Without the mix the p99 was 8 to 30 ms.

**Cause.** On one core, Go looks at the network only when nothing can run, or every 10 ms. An acknowledgement needs that
several times, at the relay and at its custodians. Mix steps, pages of feeds and the store's flushes each ran for 10 ms
and more, and custodians hold the same data, so we suspect that they flush together.

**What we tried**, with `costbench -rows acknowledgement-busy` and its forerunner. Each cell is the p99 in ms with all
relays up. The first five rows are one or two short runs, on a host whose speed varied by a third between runs.

| version | p99 | |
|---|---|---|
| as it was | 56 | |
| long loops sleep 50 µs after each 1 ms | 64 | We think that six feed readers in turn still left no moment without work. |
| the same, and live feeds take turns | 26 to 33 | |
| `GOMAXPROCS=2` on the one core | 29 | |
| all three | 20 | Settled hand-ins fell from 45,000 to 32,500 a second in one run. They are the main job, so we dropped this. |
| as it was (07d1ae1), three runs | 31 to 34 | |
| **1 ms of sleep after each 0.5 ms, also in flushes; feeds take turns; a sync gives up the core** (8b0e469), three runs between those | 16 to 21 | At 100 a second: from 8.7 to 13.2, down to 4.0 to 5.4. |

We measured the last row's changes together. Two of them, we later found, never ran in a real node: see the second round.
Giving up the core in a sync uses two functions of Go's runtime by `go:linkname`. The sleeps leave paced work at most a third of a core, even on an idle node.

**The rate missed its goal**: 0.6 to 1.0 times etcd, and not 2. We had guessed that custody would be the cost, but
sealing and sending parcels take under 10% of the relay. In a profile of that load, signatures took 39%, look-ups of unknown
heads in the store 10%, the mix and the feeds 13%, and roots from the mirror 6%. One core checks about 25,000 signatures
a second when it does nothing else, and etcd made about 9,000 puts, so the goal would leave 15 µs for all the rest. Next
we would try a wide precomputed table for each log's key, and a filter of stored heads in memory.

That rate is also a burst. The mix publishes about 1,000 heads a second for one relay, and the pool holds the rest. The
14 logs of the target sign a few a second between them.

**Memory.** Twelve thousand heads a second for half a minute, over 3,000 connections, took a relay to 270 MiB. We blamed
the pool of 200,000 heads, but with half of it the peak was still 258 MiB. Lowering the collector's limit from 200 to
176 MiB as well gave 240 MiB, at the price of slower answers once the pool is full (p99 from 0.4 to 0.9 s). Each is one run.

**A mistake.** One experiment showed a 45% gain from the change to syncs. The change had not been wired in, and the gain
was the host. After that we kept only what won in alternating runs.

## The second round

**The same mistake, still there.** The daemon always replaced the store's file system by the default one. So the yielding sync and
the paced flushes ran only in benchmarks of single packages. A reader of the code found that, not a measurement. With them wired in
(4181b33), in two alternating runs on a shared machine at 500 heads a second, the p99 in ms was:

| | all up | a custodian paused | a custodian killed |
|---|---|---|---|
| without | 11.6, 11.4 | 98, 19 | 57, 46 |
| with | 9.1, 7.3 | 11, 9.1 | 12, 14 |

**Signatures.** A log's key is fixed, so a table of its multiples saves the doublings. These are times for the curve arithmetic of
one check, with eight keys in turn (three runs, shared machine).

| | µs | table for a key |
|---|---|---|
| the library's check, as before | 27 | |
| our own table of 6, 7 or 8 bits, with the library's addition | 20 to 22 | 220 to 660 KB |
| **the library's fixed-base table** (9633dee) | 16 | 40 KiB |

We had expected the wide table to win. It needs half as many additions, but the library's public addition is not vectorised.
We did not try batch verification, which accepts signatures that `crypto/ed25519` refuses. Nor do we build a table at first use:
the time of a check would then show whether the relay had seen a head under that key. The first 64 keys of a directory get one at once.
ECDSA heads, which most CT logs sign, gained nothing and still take 87 µs.

**Unknown heads.** Looking them up in Pebble then took 15% of the core, although its files have Bloom filters: each memtable and
file is asked in turn. A filter of 1 MiB over the feed's keys (86a34ce) brought that to 2%. With 1.6 million keys it still answers
90% of misses, and building it at start takes 1.7 s of CPU in the background. A cache of recent misses would have been
simpler, but would have made a pending head faster than an unseen one.

**What is left**, for one head a hand-in: signatures 29%, system calls 22%, the mix and the feeds 11%, compaction 3%, and a long
tail. We saw nothing else worth more than 3%. The slowest acknowledgements fall in the 25 ms after a step of the mix, when all nodes
verify, store and sync the same heads, on one machine also on the same disk.

**The sustained rate.** With a full pool the relay acknowledged 155 heads a second while it published 1,000. A published head
kept its place in the pool until its turn came again, behind the whole backlog. It is now looked at first (f0da158), which gave 958.

We also raised the mix's bounds from 256 to 1,024 heads a step (one run each, shared machine).

| heads a step | sustained heads/s | best rate, 1 and 4 a hand-in | peak memory |
|---|---|---|---|
| **256** | 958 | 13,700 and 13,100 | 224 MiB |
| 1,024 | 2,054 | 5,000 and 9,000 | 252 MiB |

We kept 256. Every node verifies and stores each public head, so the sustained rate is a cost to the whole network, and a feed
takes only 2,000 entries a second from one peer. Honest logs sign a few heads a second between them.

**Result.** Three runs of each commit, in turn, on a quiet VM. The rate about doubled, and still misses its goal.

| | c46950b | 6f8717b |
|---|---|---|
| ratio to etcd, 1 head a hand-in | 0.71, 0.63, 0.58 | 1.19, 0.93, 1.44 |
| ratio to etcd, 4 heads a hand-in | 0.70, 0.72, 0.69 | 1.51, 1.39, 1.98 |
| p99 in ms at 500 a second, all up | 16, 55, 31 | 8.4, 8.8, 9.5 |
| the same, a custodian paused | 47, 52, 43 | 12, 11, 12 |
| the same, a custodian killed | 24, 25, 27 | 189, 23, 15 |

**Not understood.** An earlier set of three also had one run with 188 ms after the kill. Two figures so close suggest one stall of
about 200 ms with a fixed cause. The old commit never showed it in six runs, nor did the new code on the shared machine. The
kill comes last in the row, so the cause may be the time since the start, such as a flush, and not the kill.

## The third round

**The yardstick got harder.** Debian's etcd 3.4.23 reached 11,000 puts a second where conda-forge's newest, 3.4.16, reached 7,300
(one run each, in turn, shared machine). Eight connections made etcd slower than one in three pairs of three, so its clients still share one.

**The search was uneven** (68d50be). Only etcd was warmed up, each of the relay's steps opened its connections anew, and the relay's search
ended when its 100,000 heads ran out. Now both sides run the same code, and start afresh after 100,000 writes. The best of
several one-second steps flatters both, so the row also reports a whole burst. Under `taskset`, the load could also share the relay's core (3adac0b).

**Signatures: four tries, none kept.** Times are for all of `Open`. The last column is medians of twelve short runs, in turn, on a shared machine.

| | commit | for a key | µs |
|---|---|---|---|
| **the library's fixed-base table** | | 40 KiB | 20.0 |
| a signed comb in Go: 68 additions for 128 | 6ae2e80 | 45 KiB | 17.9 |
| the same with nine rows: 62 additions | | 90 KiB | 16.2 |
| eight rows, and inversion by division steps | c0a027f | 45 KiB | 15.4 |
| one check spread over eight AVX-512 lanes, in assembly | 44c7714 | 15 KiB | 12 (one run, not in turn) |

Only the assembly made a plain difference to the relay: signatures fell from 28% of its profile to 17%, and one run of the row gave 2.0 and 2.2
times etcd. But the system is to be written in Go, so it was ruled out.

We first took the comb for a third faster, from runs that were not in turn. Then a relay that changed between the three ways every 50 ms spent as long in each
(two profiles, on a crowded machine), and four bursts of each commit on another machine gave 9,200 to 12,500 heads a second against 8,900 to 11,400.
We suspect that cold tables and a busy sibling thread cost the comb more than they cost the library's vector code.

**Parcels** (d7e66bb). The third second of a burst was always the slowest. An early epoch rewrote every parcel under 64 KiB, which was
nearly all, and padding to a power of two added a third. With four sizes for each doubling above 16 KiB, and such parcels kept,
compaction fell from 10% of the profile to 7% (one profile each). Custodians learn the size of a large parcel to within a fifth, and no longer a half.

**No gain that we could measure:** a pause of 40 or 50 µs a head between parcels, and Pebble's value separation (about 1%). The repeated
look-ups in `Admit` take under 1%, so they stay.

**What is left**, for one head a hand-in: signatures 25 to 28%, the socket's system calls 14%, the rest of intake 14%, and publishing 1,000 heads
a second about 20%. Custody and its writes are most of the remainder.

**Result: missed.** Four runs on a crowded machine gave 0.95 to 1.40 times etcd with one head a hand-in. With four they gave 1.62, 2.06
and 2.72, and once no step under 50 ms. Both sides ran at about half their usual speed. Six quiet runs, at b5eabc9 and 26c37c5, gave 1.01 to 1.32
with one head and 1.34 to 2.04 with four. So the goal is missed, and the round's gain is no larger than the change of yardstick.

## The slow acknowledgements

We timed every seal, call, sync and flush in all seven relays, and took a trace of the runtime in the owner. The guess had been
that custody waits for the feed in Pebble's one log. But a slow sync at the owner often took 5 ms while its custodians' took 1, on the same
disk. In one of 8 ms, the call was over after 3.8, and the goroutine then waited 4.2 ms to run.

Go resumes a goroutine that is back from a system call only when its local queue is empty, and polls the network after that. A
timer goes straight into the local queue. After a step of the mix, several deliveries and perhaps a flush were each sleeping
1 ms in turn, so that the queue never emptied. Each job was polite, and together they were not.

A paced job now waits for the poller itself, on an `eventfd` that it has just written to (4cb706a). That puts it behind everything else, and
costs microseconds, so its slices fell from 0.5 to 0.15 ms. It also yields the core to the thread that is back from the sync.
Without that yield, the p99 of two runs on a shared machine was 8.4 to 15.3 ms, and with it 7.5 to 9.7, but for one phase with a 30 ms stall of the disk.

Most of what was left fell on flushes and compactions, which all custodians make at once. These are the p99 in ms of three runs in
turn on a quiet VM, at 500 heads a second and 4 s a phase. Rows after the first leave out the pause that is described under "A stall of our own".

| | all up | a custodian paused | a custodian killed |
|---|---|---|---|
| before (d4aba88) | 7.7, 10.2, 8.8 | 9.9, 58, 7.8 | 8.6, 9.8, 7.0 |
| **waiting for the poller** (1582d0c) | 7.9, 6.9, 7.2 | 7.5, 7.4, 8.2 | 7.4, 7.8, 6.1 |
| and memtables of random sizes, and new files synced every 128 KiB | 8.3, 5.9, 5.8 | 8.5, 7.4, 7.9 | 6.7, 7.6, 6.1 |
| and half as many compactions | 6.8, 6.7, 6.2 | 8.5, 10.3, 7.7 | 8.1, 7.4, 5.7 |
| random sizes, and parcels in Pebble's blob files | 7.9, 6.5, 6.3 | 9.0, 8.1, 7.7 | 7.6, 7.1, 6.9 |

None of the last three won by more than the noise, so the store stayed as it was. We did not build a separate log for parcels.

**The stall of 188 ms.** We could not find it in the product. But a first build leaves 1.0 to 1.35 GB unwritten, and these VMs write such data ten
minutes later, which can fall on the same phase of a scripted series. Forcing that write in the phase after the kill gave a p99 of 210 ms, and
400 MB gave 179 and 90. That fits a stall that never showed on tmpfs, though we have no record of the disk from the first two. The
row now has the kernel write everything before it begins (f8cbe2a).

**A long pause.** With 30 s a phase, the p99 after the kill was 54, 33 and 37 ms. The kill was not the cause. The paused custodian had just resumed,
and every relay looked up its 13,500 keys on disk without a break. With those look-ups paced it was 8.3, 9.5 and 8.5 ms, and 7.7 to 9.0 in the other phases.

**A stall of our own.** The same traces caught a new one, of about 90 ms. Since 7ff291c an owner spaces its parcels by the median of the last
16 confirmations. A custodian that resumed sent up to 64 late ones at once, and became the median. Each slot now counts once.

**A fix for auditors slowed the relays.** The last quiet runs had 10.3 to 13.2 ms again. Bisecting led to dd60995, which let streams deliver side by side,
because busy auditors had stood in line for their syncs. At a relay that put several paced deliveries ahead of each client, the very thing found above. Each pair
of rows ran in turn, seven times, at 500 heads a second with all relays up.

| | median p99 | range |
|---|---|---|
| dd60995's parent | 7.3 | 7.2 to 8.6 |
| dd60995 | 10.7 | 9.5 to 12.5 |
| b5eabc9 | 11.7 | 8.9 to 14.0 |
| **the same, with turns at relays only** (26c37c5) | 7.9 | 6.2 to 8.9 |

The median fork among 480 nodes went from 1.6 to 1.9 s with it. Those runs were not in turn, and the auditors' CPU rose as well, so the host may be the cause.

## The fourth round

**What the noise is.** The same check of `crypto/ed25519` took 79 µs while other cores were busy, where it takes about 50, and the comb took 12 or 23 µs within one minute. We take the cores for
threads that share a physical core with others, and the host moves them. So three runs tell little, and a crowded machine misleads: there the comb and the library's vector code both take
34 to 35% of the relay. That is why we had dropped the comb. This time all versions were built side by side on a quiet VM, and each ran six bursts in turn, with four heads a hand-in.

| Thousand heads a second: median and range | 128 in flight | 256 | 384 |
|---|---|---|---|
| as it was | 14.0 (10.1 to 15.6) | 13.9 (13.0 to 16.8) | 15.9 (10.2 to 18.0) |
| the comb (4b9f756) | 15.4 (14.8 to 18.1) | 17.2 (13.6 to 18.8) | 16.7 (12.6 to 19.6) |
| and a parcel gathers until heads stop coming (62ad60e) | 12.7 (11.0 to 14.9) | 15.8 (11.7 to 17.0) | 16.9 (15.5 to 20.3) |
| **and a parcel gathers while over 64 heads wait for their checks** (415587f) | 15.8 (13.7 to 18.1) | 15.0 (13.8 to 20.9) | 21.0 (14.8 to 23.7) |

A parcel costs about 400 µs, and a saturated relay made nearly 300 a second. Waiting for a lull cut that, but with few clients all of them ended up waiting for one parcel, and the core
was idle a sixth of the time. We had committed it on runs with 384 in flight, and saw the loss only in the real row. Only intake knows whether there is other work, so it now tells custody.

The comb's inversion is `math/big`'s. In a profile it takes 2% more of the relay than our own division steps did, and it saves 100 lines of arithmetic.

| Not kept | Why |
|---|---|
| Large parcels in Pebble's blob files (80257a2) | Up to 8% faster with 384 in flight, and no faster with 192. But a missing or short blob file makes Pebble 2.1.7 panic at each start, so the store would never be set aside. |
| Fetching all of a check's points first; parcels up to 16 ms apart; memtables of 4 MiB | Medians of 18.5, 17.1 and 18.5 thousand against 16.4, in six bursts that ranged from 11.6 to 21.3. None is clear of the noise. |
| Batch verification with a test for points of small order | By calculation 14 µs a head, no less than the comb. |
| A library with AVX-512 (`narya-ed25519`) | It calls itself alpha, and we could not get the module. |

**Result: still missed.** Eight quiet runs of the row gave medians of 1.33 times etcd with one head a hand-in and 1.85 with four, where three runs had given 1.09 and 1.49. Those sets were not in turn, and
etcd was 9% slower in the new one. Three more runs of the old code, on the same day, gave 1.23 to 1.58 and 1.05 to 1.98. So the row cannot show the gain, and the bursts above are the evidence for it.

**Why one head a hand-in cannot reach the goal.** Twice etcd leaves about 45 µs. The check takes 15, reading and answering a request 13 to 16, and publishing 1,000 heads a second
a fifth of the core, or 9. That leaves 5 to 8 µs for admission, the parcel, its sync and the store, which take about 25. Publishing less would flatter the burst, and lower the rate that a relay can keep up.

## The fifth round

**The check.** The gate's worker took 42% of a relay. Of that, 16 points were products in the field, 4 sums, 6 the inversion, and 7 picking and fetching points, mostly from cold memory. Each had a remedy (755083b).

- `circl`, which we already had for the shares, has a field of four words that uses the processor's MULX and ADX. With it and a cheaper pick of points, a sum took 11.6 to 13.9 µs where it had taken 15.0 to 21.1 (three runs in turn, shared machine).
- All keys share the base point's table, so it can be wide: twelve rows in 384 KiB save 11 of 66 additions. A key's table shrank to 36 KiB.
- A tight loop reads all 55 points first. That took the picking from about 5% of the profile to 2.6%.
- Only the sign of x needs the inversion: y can be compared without it, and a signature that gets y right and the sign wrong needs the private key. So the gate still stops a flood at once, and the
  signs wait. The first hand-in that resumes inverts for all that the gate has begun, whoever sent them. That took the inversion from 5.7% to 0.6%, also with one head a hand-in.

**Parcels** (8218421). Their keys were their names, which are hashes, so each compaction wrote all older parcels again. Now the keys begin with a running number. An epoch also stops asking about a parcel's heads
once it knows that the parcel stays, which took its plan from 2.5% to 1.8%. We left the store's format number as it was, since nothing is released. An independent check then lost four acknowledged
forks of four by upgrading all relays at once, because the new code did not see the old keys. The number is now 2 (3b311b2).

Each version ran nine bursts in turn on a quiet VM, with four heads a hand-in and 256 in flight. The figures are the middle of three medians, and the range.

| | thousand heads a second | CPU for a head, µs |
|---|---|---|
| as it was (70aa481) | 18.9 (16.4 to 20.7) | 51 (47 to 60) |
| the new check, without the tight loop | 24.9 (20.9 to 27.6) | 39 (34 to 46) |
| and parcels in order | 26.3 (20.5 to 28.2) | 36 (33 to 47) |
| and parcels in files of their own | 25.7 (22.4 to 29.3) | 37 (32 to 43) |
| and the tight loop, the shorter plan and fewer allocations | 25.8 (19.5 to 27.6) | 37 (33 to 50) |

Only the first step is clear of the noise. The others that we kept rest on their shares of profiles: with the new check, compacting and writing tables took 11% with random keys and 7% with ordered ones (one profile each, on tmpfs).

| Not kept | Why |
|---|---|
| Our own inversion, 62 division steps at a time | 2.1 to 2.5 µs, against 2.0 to 2.8 for `math/big` and 3.3 to 3.6 for `circl`'s. Sharing makes the choice unimportant. |
| Parcels in files of their own (Pebble's span policy) | We had hoped that they would never be compacted. Pebble still takes them along once, so it saved 1.5% of a profile, for one more file and sync in each flush. |
| No allocation when a head's size is dated | 0.6% of a profile, for two more functions. |
| Using the relay's own pending copy of a head that comes back by the mix or a feed | It would save 2%, and the time of a delivery would show which heads are pending. Not built. |
| Memtables of 4 MiB | The one option that won each of three sets with one head a hand-in, by 6, 6 and 18%. But there are two of them, and an idle relay with a full store is within 3 to 6 MiB of its 64. Pebble cannot resize them while open. |
| Half as many compactions; parcels that gather for 14 ms while 24 heads wait; slices of 1.5 ms at the gate | In the same sets: +8, +3 and −2%; +2, −6 and +2%; −2, +11 and −2%. |

**Result: met with four heads a hand-in, missed with one.** These are medians and ranges of six runs of the row for each commit, in turn, on a quiet VM.

| | 70aa481 | 01fc67a |
|---|---|---|
| ratio to etcd, 4 heads a hand-in | 1.67 (1.50 to 2.11) | 2.51 (2.14 to 3.00) |
| CPU for a head in its burst, µs | 54 (48 to 75) | 36 (31 to 43) |
| ratio to etcd, 1 head a hand-in | 1.31 (0.97 to 1.56) | 1.50 (1.24 to 2.05) |
| CPU for a head in its burst, µs | 77 (68 to 107) | 63 (56 to 78) |

Three earlier runs of the new commit gave 0.62, 2.89 and 2.31 with four heads. In the first of those the host withheld 56 s of CPU time, and under 0.3 s in all others.
With one head a hand-in, the check is now a fifth of the relay, and so is the kernel's work to read the request and send the answer. The p99 at 500 heads a second was 6.6 to 9.5 ms in four runs, against 6.2 to 9.7 before.

The comb has since been removed: see [Who checks a signature](head-verifier.md).
