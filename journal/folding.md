# Folding heads into hashes

## The problem

A log that signs every second makes 31 million heads a year, and a relay has 1 GiB. Dropping a head by age
alone would lose forks: the head might be the only thing that a later one conflicts with.

## The decision

A head may go once a newer public head covers it and the hashes between the two are kept. Anything that
conflicts with the old head then conflicts provably with the new one. Auditors keep those hashes for good, at
32 bytes an entry. A relay cannot, so it asks auditors to vouch for each tree, and needs three. An auditor syncs
its store before it answers.

The relay asks directly, in pages of 1,024 trees. The alternative was for auditors to announce on their feeds what
they can prove. That was not built: 80 auditors would add entries for every head, which every node would store.

## Is anything lost?

A property test plays random heads, forks, restarts and lost disks against four relays and four auditors with a
20 s window. Then the log goes dark, and more forks come. A model that keeps every head and every root that the
log served says which forks can be proven. In 60 histories, with 1,806 heads of which 455 were folded before
the log went, every auditor proved all 737 such forks.

## What it costs

The load is 14 logs that sign 114,480 heads a day, so a full window has 1.6 million.

- An auditor took 5.15 million heads in 45 days and folded 3.52 million. After day 20 it grew by 32.2 bytes for each
  of 41 million log entries.
- A relay's disk grew by about 45 MiB a day, and then stayed flat to day 45, through 10^9 heads. Before
  compression a head costs about 400 bytes on the feed and 120 in the mirror. A log that adds more entries between
  heads costs more in the mirror.
- A relay on an empty disk was ready after 4.6 s, and had all 1.6 million heads after 450 s.

Folding first checked each head's signature again, only to learn its root. It now reads the root from the record,
which was verified when it was stored. So do the look-ups for other heads of the same size.

## What went wrong in measuring

- The estimate was 15 minutes for the relay's 45 days. It takes about a minute a day on a busy machine. The
  simulated clock moves only when every goroutine waits, so each step ends with its slowest part, and eight
  threads did the work of two to four. Each distinct head also costs four signature checks and two signatures.
- The first relay run slowed to a crawl after day 15, with the collector running without pause. Folding looked
  like the cause, but a profile gave it 6%. The heap was 90 MB, and another 90 MB was the runtime's: under
  `testing/synctest` it leaks a record for each use of a WaitGroup, and Pebble uses one for each write. The
  measurement now leaves that out.
- Tags were first handed in by the hundred thousand in one simulated instant. None of them can be counted before
  the mix has run, so the relay took them all into custody. Now 200 come first, and the flood once they are public.
- The first 45-day run seemed to hang in the tags, and was stopped after 10 minutes. It was slow and silent. A tag costs
  about 130 µs, of which 20 are the benchmark's signing, 50 the signature check, and the rest the proof and the answer. So 10^7
  take over 20 minutes of CPU time. The flood now reports its progress, and memory is sampled during it.
- That was not all. In the first whole run, a million tags took 45 s at first and 90 s at the end, and memory rose from 172 to
  213 MiB. A heap profile found the benchmark's closed pipes, each held by a deadline's timer that never fired, because the whole
  flood comes in one simulated instant. The pipes now have no deadlines.
- Half of each simulated day ran on one core. A relay takes its streams' pages one at a time, and the clients had finished
  before the clock moved on to the pages. Now each page sets off its share of the clients: day 4 took 27 s in place of 40.
- The clock also waits for compactions. With the store outside the simulation (`473aaa8`), day 7 took 23 s in place of 35. But
  compactions then lagged, so the disk read 10 to 37 MiB higher and unevenly, and scans lost their snapshots. It was taken out again.
- A trial showed 276 MiB of memory on day 6, where the run before had 173. It had been built with cgo, as `go test` does when it finds a C
  compiler. Pebble then takes its cache from malloc, which Go's memory limit does not count. Releases are built without.

## A home that is lost after folding

Homes replace each other's copies of heads, but a folded head has no copy: only its hashes, in its homes' mirrors. Nothing replaced
those unless the same auditor came back with an empty disk. Now an auditor repeats that walk through the others' old tiles whenever its ranges
change, by a new directory or because a home has been out of reach for ten minutes. The 15 s after which heads are copied
would set it off at every slow restart. For a log without tiles the walk must reach the tip, since even sizes after an auditor
began are known only to their homes.

A home that is away for longer than the window, and returns with its disk, does not fetch what was folded meanwhile. Its stand-in keeps that.
