# A look-up in the almanac

Finding and proving heads was 57% of a mature relay's profile, and a fixed wait made each answer take 4.5 ms. The goal of 10,000 hand-ins a second on a core leaves about 5 µs for a look-up.
It now takes about 10 µs, from 21 to 28, and no wait. The page's format is unchanged. All figures are from four cores of a VM with a load average of about 40.

## The work

`BenchmarkRecall` finds and proves one of 300,000 heads. The commits before and after ran in turn:

| | Runs, µs | Allocations | To verify and store a head, µs |
|---|---|---|---|
| Before | 28.4, 27.4, 21.4 | 15 | 43, 43, 36 |
| After | 9.5, 10.8, 11.0 | 9 | 32, 34, 31 |

About 4 µs of that gain is the benchmark's: it opened a file for each head, which a relay did only for a quarter.
Then each change was switched off alone, in a scratch copy. These are medians of 101 interleaved runs of 1,000 look-ups:

| Without | µs |
|---|---|
| nothing | 10.8 |
| The hashes beyond the contents, computed and verified once for each pollen. That is done for all logs at once, so no head makes another quicker. | 14.2 |
| Knowing a block by the half of its page that it names. The 17 hashes up to the page's guarded only against another page's file, and one comparison does that. | 12.5 |
| SHA-256 with the padding written once | 12.2 |
| Guessing a size's block, in place of a binary search | 10.9: no gain here, where the indexes fit the processor's cache |

A block's hashes are also found by counting, where each was searched for in a list. That was not timed alone.

What is left: the read, 2.1 µs; about 22 hashes, 2.4; making the `Head`, 2.0; the indexes and parsing the claim, 1.0; the block, 1.2; allocation, 0.9.

| Not built | Would gain | Why not |
|---|---|---|
| Mapping the pages | 1.4 µs, and 4 for a page that is not open | After 200,000 reads, which is five seconds at the goal, the process was 3.0 GB resident, with 7.6 MB of page tables. The kernel can drop those pages, but the promise of 256 MiB is checked as `VmHWM`, and `ps` shows the same to an operator. A fault would also stop the only core, and leave its trace in the cache. |
| Each head's root and all its hashes in the page | 2.4 µs | 63 more bytes a head (calculated). 120 days would take 4.8 GiB, which the default room does not hold, and there would be two formats. |
| A second path with no `Head` and no allocation | 3.5 µs: 10.2 against 13.7, at an earlier step | It was tried. Tickets, copies and the crowd all need the `Head`, so the door would have had two courses. |
| Keeping all 21,000 pages open | 1 µs (calculated) | The limit here is 20,000 files, of which clients get half. |

So 5 µs is not reached. It takes all of the first three rows.

## The wait

The wait cost more than the look-up: with 16 callers on a core, a look-up took 60 to 62 µs of CPU with its timer, and 13 to 15 without. With the pages out of the cache it takes 75 to 81.

A wait is needed only if a client's head can change what is in the system's cache. It cannot while all pages are there.

| Option | Result |
|---|---|
| Wait only after a miss | The wait itself would show that somebody missed. |
| Never wait, and read each miss past the cache | Under memory pressure the system keeps what clients read, so a tag's block that is still there shows its victim. The disk's own cache shows too. |
| **Probe 256 random places every 10 s, and wait if any is not in the cache** | No client has a part in the switch. The probes also time the disk, so the wait fits one of 5 or 8 ms (K206). Until they notice, each miss is dropped from the cache again. |
| Also wait at relays with few clients | A prober can make a relay busy, and a third of all hand-ins would pay for a timer (calculated). |

| Pages | Just after the same head | After another | At a real relay among eight, the first is the quicker of a pair (chance: 50% ± 1.3) |
|---|---|---|---|
| in the cache | 8.7 µs | 12.6 µs | 52.6% |
| out of it | 143 µs until the probes notice, then 2.101 ms | 156 µs, then 2.103 ms | 51.8% |

Those are single runs. The 4 µs are the processor's cache, which the wait used to hide. To hide them again costs the wait, or as much spinning as the look-up takes.
A prober has one try, since its own probe fills that cache. So they stay, as a stated limit. The slow disk is only simulated.

**At full size, most relays still waited.** In a minute at 110,000 hand-ins a second, only a fifth of the relays' 10 s intervals had no wait, a quarter had some, and the rest waited throughout.
The same 8 of 60 machines never waited in two builds. On four of the others, with over 14 GB available, the kernel counted about two million pages that had been reclaimed and read again, and none taken for lack of memory.
So something on those machines takes idle cache away. Their kernels run DAMON with a scheme that pages out idle memory, which is very likely it. That is the machines' own setting, and was left on. Scrubbing and fragmented memory were both wrong guesses.
The wait and its timer were 2 to 3% of a relay's profile, beside the wake-ups. But large relays that waited spent 320 µs on a hand-in, and the busiest, which did not, 171. How much of that is the wait is not measured.

| Not built, since neither could be tried at that size | Its price |
|---|---|
| Having the system fetch the missing parts while few probes miss | About 0.3 s of CPU for each lap (calculated), and a disk that never rests where memory is really short |
| Waiting only once a twentieth of the probes miss | As many of the tags would show their victims. |

Two guesses were wrong. A read with `RWF_NOWAIT` does start the disk, and reads ahead, so files are opened for random access. And a virtual disk sometimes finishes before that call returns. Such a block stays in the cache.

## A restart

A relay took hand-ins before it knew its pages. Then it sealed their heads and sent them up, until it had checked the pages, had pollen and had heard its neighbours. That work slowed the check.
Now it reads the headers first, in about a second. Until 10 s after the check, a page's head that does not count yet gets `retry`.

Eight relays with 120 days and three auditors shared four cores with the rig, at 2,500 hand-ins a second. All relays were killed for a second. Three runs of each, in turn:

| | Heads that ended at the door | Acknowledged in 2 s, of those due 12 to 15 s after the kill | CPU for a hand-in |
|---|---|---|---|
| Before | 58, 63, 66% | none, in all three | 1.46, 1.25, 1.29 ms |
| After | 99.8% in all three | all, in all three | 0.76, 0.74, 0.74 ms |

The first 10 s are still lost, since eight relays read 4 GiB each on those cores. When only the busiest was killed, all hand-ins were acknowledged in 2 s, before and after.
A check that does not give way to clients was no quicker, and in two runs it made 9 and 22% of hand-ins take over a second, in the three seconds after the single restart.

## A damaged page (K171)

It stays open. A neighbour's word is good for two seconds. To make it true of every byte, each relay would read 4.1 GiB every two seconds, which is 2.2 GB/s and most of a core.
Asking neighbours to read the one block would tell them the client's head. A notice from the file system would catch a careless operator, but no failing disk.

The door checks its own block at each look-up, so damage never gives a wrong answer. An acknowledgement counts on 4+f neighbours, so it lacks copies only if at least three of them have lost
the same block within three hours. Even then every other relay has the page.

Scrubbing had a worse fault. It read the system's cache, so a relay with enough memory never saw its disk's damage. It now reads past the cache.
Evicting each page first was simpler, and was in the first run at full size. But the rig's relays share their files, and could take that for a lack of memory.

## The largest messages

Each package with peer methods now sends their longest lists and fields through `peer.Parse`, for 1,000 logs, 1,000 relays and 200 auditors. The sizes come from the senders' own bounds where they have any.

| Message | Fault | Fix |
|---|---|---|
| `custody.lease` | It could name 49,000 things to free, and a list may have 32,768. | It names what fits, and the rest next time. |
| `feed.pull` | The largest directory, large blocks and a roll of 1,000 relays with problems took 4.6 MB. | Blocks give way sooner. |

Neither was seen in a run. A pledge for 1,000 logs that all sign with ML-DSA would not fit (calculated); one for 150 does.

## The promises, on real processes

Eight relays and three auditors, one run each:

| Promise | Result | Run by |
|---|---|---|
| A victim's head gets its evidence at any relay | after 2 s | `TestAnOldHeadAndAVictimsEvidenceReachEveryRelayWithinTenMinutes` (e2e, with `TREEPOLLEN_TIMING=1`) |
| An old head that comes up is at every relay within ten minutes | after 3 min 40 s, also one that came once | the same |
| Public heads are answered as before with all auditors stopped for five minutes | All 35,888 hand-ins were acknowledged in 0.6 s. Heads at the door fell from 99% to 68%, as those that were signed since the stop grew to a third (calculated). | `scenarios/no-auditors.toml` |

## Left

- Planning still looks up every page in each round: 0.09% of a core at a quiet relay, which is 5% of its work. Some log's contents change in nearly every round, so only planning each log apart would help.
- A relay pays for a timer with each hand-in once any probe misses. Only scrubbing brings cold pages back, in up to three hours.
