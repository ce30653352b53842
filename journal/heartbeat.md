# The heartbeat

**Problem.** [The first table](where-the-time-goes.md) showed that a mature network cost 6.6 ms a hand-in, against 7.4 cold. Two thirds of heads were found at the door, yet 91% of hand-ins were sealed.
A head from a page went through custody, because a relay's knowledge of the page's holders was 30 s old. A settled head waited for a recount, and a late recount meant `retry`.
Five mechanisms answered the one question who else has a public head: the settler's calls, recounts with their surveys, page promises, lists of absent relays, and the pages' own stay in custody.

**Decision.** Each relay keeps a numbered list of the heads and pages that it has synced, and its neighbours read the changes. [The manual](../docs/heartbeat.md) has the rule. All five mechanisms are gone.

## Options

| Option | Why not, or what it cost |
|---|---|
| Ask by key, as the settler did | The asker must ask again about whatever a neighbour lacked, and about everything after a restart. That was the survey, with three rests and a repeat. Not built. |
| Name blocks by the feed's vectors | Says nothing of heads from snapshots, of folded ones, or of pages. Not built. |
| One set of keys for each neighbour | Seven sets of 45,000 keys take about 7 MB (calculated). One map with a bit for each neighbour takes 1.5. Clearing a bit walks the map, so bits are retired and swept together. |
| Beat always | A relay with one client in five seconds would make 35 calls for it, in place of 7, and simulations of days would crawl. So a relay beats only from 1.5 hand-ins a second. |
| Carry custody's lease | The beat reaches 7 of up to 22 holders, and only at relays with clients. A renewal also frees and lists parcels. It would have added a path and deleted none, so **the lease keeps its own calls**: 24 frames sent or received a second at each of 400 simulated relays, beside the heartbeat's 29. |
| A busy relay gives its neighbours blocks, as before | The question now says that the asker is busy, and the neighbour follows its auditor faster. That deleted the gifts. |
| Hold young heads in the mix until the feed brings them | Planned, and not needed: 99.8% of heads end at the door without it, and it would have delayed forks that are ahead of the log. |

## The margin, or asking after every hand-in

The strict form is commit 09cc9f39. It asks 3+f neighbours after each hand-in, at most 50 times a second, and has no beat.
These are `cost/mature` at 11,000 hand-ins a second for 20 s, on one borrowed 32-core machine, in turn, on the product at 13b8fab7.

| Run | The host took | CPU for a hand-in | Frames | Median acknowledgement | In 2 s |
|---|---|---|---|---|---|
| margin | 4% | 0.645 ms | 0.56 | 6.0 ms | all |
| strict | 2% | 0.815 ms | 2.88 | 17.5 ms | all |
| margin | 3% | 0.639 ms | 0.57 | 6.0 ms | all |
| strict | 64% | 1.95 ms | 18.6 | 30 s | none |
| margin | 58% | 0.90 ms | 0.77 | 15 s | 2% |
| strict | 57% | 1.94 ms | 7.07 | 20 s | 1% |

In the last three the rig itself was 13 to 29 s late, so they compare only roughly. The strict form has one clean run. It cost 27% more there, where a tenth was allowed, and twice as much on starved cores. The margin stays.

Then the two ran on nine machines in three sites 80 ms apart, on the product at 748c75c5: 60 relays and 12 auditors, three runs each in turn, at 4,000 hand-ins a second with 10 s at 30,000.
The host of one of the three relay machines took 54 to 60% of it throughout. The first three columns are of the other two, before the overload.

| | A relay's CPU for a hand-in | Its frames | A hand-in's time at the relay | In 2 s during the overload | In the 10 s after |
|---|---|---|---|---|---|
| margin | 0.84 to 1.05 ms | 1.1 to 1.5 | 5 to 9 ms | 52, 61, 45% | 84, 90, 77% |
| strict | 1.11 to 1.29 ms | 2.7 to 3.6 | 163 to 221 ms | 29, 30, 41% | 60, 57, 74% |

So with distance the strict form costs a third more, makes each client wait two more round trips, and holds up worse. The guess was that distance would make it cheaper, since a neighbour has one call at a time.
A first try at 11,000 a second filled the machines, and was given up. In all runs the starved machine's relays sent one to three heads of each hand-in up: they had not finished reading their pages.

## A lost zone, and a start

A relay must read a new neighbour's whole list before it counts that neighbour's pages, which are the oldest keys. The rig's short runs have few heads, and hid how long that takes.
These are simulated, with the target's 45,000 keys and a round trip of 80 ms. A head without its margin waits, and is sealed after 1.5 to 3 s.

| | Without the margin when a zone falls silent | A starting relay knows of its oldest page |
|---|---|---|
| 1,024 keys a call, with a rest after each | 6.05 s | after 6.97 s |
| **Twice as many after each quick call, up to 8,192, and no rest** | 0.05 s | within its first round |
| And a busy relay reads nine spare neighbours every 15 s | 0 | the same |

So a lost zone would have turned every relay cold for seconds, at the peak too. The spares were thrown away: they saved 50 ms, for nine more connections.

## What stands between this and 0.3 ms

On an idle machine `cost/mature` takes [0.57 to 0.69 ms](../docs/performance.md), of which auditors have 0.06. The rest is the door.
A profile of the busiest of twelve relays, before look-ups were made a seventh cheaper, had 40% in finding heads in pages, 13% in their proofs, 16% in accepting and closing connections, and 1.6% in the heartbeat's answers.

## What failed

- **The first comparison measured something else.** At af7524f0, with 8 s of warm-up, all twelve runs of both forms collapsed, at 11,000 and at 50,000 a second: only 18 to 53% of heads ended at the door.
  Each relay was still hashing its 4 GiB of pages, so the load took the cold road, which starved the hashing. Since a start checks pages by their checksums, the same runs hold from their first second.
  A relay still takes hand-ins before it has read its pages.
- **One bad round stopped settling.** The settler used the test by which custody frees a head, which wants words newer than the last round that found too few. A flood of waiting hand-ins kept every word too old, and the pollen stood still. An independent check found it.
- **A liar that always had more** was called 50 times a second for ever. The same check found that.
- **Remembering the last neighbours that made a margin** took `BenchmarkHasSpareCopies` from 0.91 to 1.06 µs down to 0.68 to 0.78. That is 1% of a hand-in, and half of the rest is two maps that miss the cache. It was thrown away.
  At full size the same test was 5 to 6% of a busy relay. One map for its own keys and its neighbours', and no look at the directory, then took it from 0.93 to 1.13 µs down to 0.50 to 0.64, in three runs each in turn.
- **The newest key came last** when a neighbour vouched for thousands at once. A round now waits for the rest of a list, rather than seal its head.
- **A head without its margin asked all neighbours,** which showed two liars when it was handed in ([K970](bugs/k970-withheld-word.md)).

## Wrong guess

That auditors' polls, 2 s apart, would miss half of the busiest log's heads, and so send 2.5% of all heads up. Their turns are spread over the interval, so even four auditors find each one.

## Questions for a borrowed machine

The machine at hand was shared, and full. One 32-core machine was the smallest that could answer these.

| Question | Answer, at 13b8fab7 |
|---|---|
| Does `cost/mature` hold from its first second? | Yes, in the three runs in which the host took 10% or less. 25,000 a second held too, in one run with 24% taken, at 0.58 ms. At 40,000 the host took 47%, and the rig was 28 s late. |
| Do the sixty-relay scenarios pass on 21 of its cores? | All six did, once each, unchanged. The host took 1 to 6% more in four of them, and 34% in `young-forks`. |
| Which form is cheaper with 80 ms between zones? This took nine machines. | The margin, as above |
