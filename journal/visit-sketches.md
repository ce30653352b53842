# Visits that cost only what differs

## The problem

A node tries all others within 4 minutes, and each visit listed 33 bytes for every entry since the last. In simulation, after a
whole tour, a relay moved 12.9, 35.9 and 68.0 KB/s with 50, 400 and 900 relays. The growth test had measured seconds 10 to 30, when
lists are short, and passed.

[Earlier](feeds-stream-and-sweep.md) we rejected reconciliation because sets always differ, by news and by folding. That holds for a
digest of the whole set. It does not hold for a sketch of the newest entries, whose size follows the difference.

## Options

Only the last was built. The other figures are arithmetic, for a visit that finds 200 keys (6.6 KB), of which 6 differ.

| Option | Outcome |
|---|---|
| 8 bytes of a salted hash for each key | 1.6 KB, and it still grows with the logs' rate. |
| A digest for each hour, or each log's range of sizes | Nodes give an entry different times, and old heads scatter over all sizes. One entry in flight spoils the digest. |
| Digests of 32 salted buckets, then lists of those that differ | 1.4 KB, and a second call in nearly every visit. |
| A running XOR of unsalted hashes | The only one with no work for each key. But a log can sign a few hundred heads and solve for a subset that cancels. |
| Power sums of short names | 4 to 8 bytes a difference, but they cannot name a key that the visitor lacks. |
| **An invertible Bloom table of whole keys, with a salted sum** (`20859d1`) | 656 bytes. |

The sketch only compresses the list: the visitor rebuilds the peer's exact page from its own newest keys, or asks again. So cursors,
restored disks and the narrow lane needed no new rule, and nothing new is stored for a peer. Soundness rests on the sum alone. It adds
where the table XORs, since a damaged disk can list a key twice, and XOR would drop it unseen.

| Relays | Relay, KB/s: before | after | Auditor: before | after |
|---|---|---|---|---|
| 50 | 12.9 | 11.2 | 19.4 | 17.6 |
| 400 | 35.9 | 13.8 | 42.5 | 20.4 |
| 900 | 68.0 | 17.8 | 74.5 | 24.4 |

What still grew was the number of visits, at about 0.8 KB each, until they were [made cheaper](#what-a-visit-costs). The simulation does not count their handshakes.

## Wrong guesses

- **AES would hash faster than SHA-256.** A CBC-MAC took 125 µs for both ends of a 400-key visit, and SHA-256 136. SHA-256 stayed.
- **Sketches would save CPU.** They save bytes. In a flood, where relays hold different parts, wide sketches cost relays 0.47 cores
  in all, more than looking up the lists. So a sketch must now be four times shorter than the list, and not two.
- **Showings were already short.** A showing stopped at the first entry younger than 3 s, even one that the peer had just listed. After a
  burst the next showing then had the whole burst. The test of bytes found it.

## Wake-ups

In an idle auditor among 480 nodes, `perf` put a quarter of the time in the runtime's monitor thread and scheduler, 7% in handshakes
and 2% in visits' own work. So the aim was fewer calls.

| Change | Why it is safe |
|---|---|
| A steady peer is swept every minute, not every 5 s, while its stream says that it left nothing out | The cursor still moves only by sweep. A liar delays its own feed. |
| A relay tells auditors every 6 s, not every 2, what an auditor told it | Each relay has its own phase, so an auditor that is cut off from the others hears from one of its 15 within about 0.4 s. The first version used the stream's timeout, whose phases can all agree. |
| Visits start together every 2 s | The gap between two visits to a peer is still one tour. |

Together with other work of the same hours, the median idle auditor among 480 nodes went from 2.3% of a core to 2.0%, and the relay
from 1.6% to 1.5%, in one run each on a busy machine. On a quieter one, the first change alone gave 1.5% and 1.1%, with no run to compare.
Reused goroutines and fewer writes (`9506272`) took stack growth from 3.3% of an auditor's time to 1.3%. Side by side in one network,
they and the fewer wake-ups saved auditors 7%, and relays nothing.

A visit by one datagram under a cached key would remove most of what still grows. It needs a second port and a protocol beside TLS.

## What a visit costs

An idle node's CPU grew by half from 60 nodes to 480. To see how much of that is a crowded machine, we ran controls on seven cores. Figures are
a mean relay's milliseconds of CPU a second, from one run each, and the machine drifted by about 10% within a quarter of an hour.

| Nodes | With visits | Built without them |
|---|---|---|
| 60, beside two such networks | 7.8 | 7.3 |
| eight networks of 60, side by side | 8.3 to 9.6, median 8.4 | |
| 60, with a tour so short that visits come as often as among 480 | 10.1 | 7.9 |
| 240 | 9.4 to 10.7 (three runs) | 7.7 |

One network of 480 did not fit on those cores. So sharing the machine is the smaller part. The growth is visits, at about 1 ms for each end.
`perf`, on nodes with one frozen log, put a third of that in the handshake and only a twelfth in its signatures. Most of the rest is sockets and waking up.

| Option | Outcome |
|---|---|
| **The showing as a last request, with no reply and no timer to close** | Kept. |
| **Accepting only when the first bytes are there**, without keep-alive or multipath | Kept. |
| **One loop over all waits**, in place of a sleeping goroutine for each peer that visits | Kept. These three together took a third of a visit's context switches, and 14% of its CPU. Each alone was within the noise. |
| Session resumption | Built at last, and thrown away: 6.48 against 6.53 ms a second. Tickets cost about what the signatures did. |
| Visits together every 8 s | 6.11 against 6.53 with one log, and 10.30 against 10.36 with 14. Dropped: a burst of handshakes would hold up acknowledgements. |
| List and showing in one call | Not built. It wakes the nodes as often as a last request does, and the visitor could no longer leave out what was listed. |
| A tour of 230 s | Not built. It saves a sixth, and every hop of an only path would take that much longer. |
| **A least width of 1 for 4** | Kept: 176 bytes for 656. Among 60 idle nodes, 1.6% of first sketches failed, against 1.3%. The width still grows where more do. With one retry only, the test of bytes sometimes saw a whole list, so a narrow first sketch gets two. |

**Visits came in waves.** Each node drew its own order, and of a pair's two turns the earlier became the visit for good. So after a common start, every
tour began at twice the mean rate and ended at none. The simulation measures early in the second tour, and read 1.5 times the mean. A hash of the two names now
gives the pair one turn. That halves the peak, and leaves the mean as it was. The turn is no secret, but whoever can block one visit can block them all.

| Simulated relays | Relay's calls a second: before | after | Its KB/s: before | after |
|---|---|---|---|---|
| 50 | 36 | 36 | 11.2 | 11.3 |
| 400 | 42 | 39 | 13.8 | 11.6 |
| 900 | 53 | 46 | 17.8 | 12.9 |

The fall in calls, and about half of that in bytes, comes from the waves. With real processes, in the order old, new, new, old, old, new:

| 240 idle nodes, ms a second | Before | After |
|---|---|---|
| relay | 10.7, 9.9, 9.4 | 9.5, 9.3, 8.7 |
| auditor | 13.9, 12.9, 12.4 | 12.6, 12.2, 11.6 |

Among 60 nodes the new build first looked 3% dearer, 8.1 against 7.8. That minute lies in the old build's trough. Over a whole tour, side by side,
it had 8.8 and 8.9 against 8.8 and 9.1.

Idle CPU is still not flat. What is left is TCP and TLS themselves, once a tour for each pair.

## Floods at an auditor

With 480 nodes on 32 cores, current entries waited behind replays at the auditors. The first fix (`ba3a309`) took old entries from one
peer at a time, and rested as long as it had worked. That made it worse: in one run of each, evidence took up to 17 s from the first
auditor to the last before, and up to 37 s with it. Other changes lay between the two runs.

The rest was wall time, and a starved node waits far longer than it works. So the flood lasted, and every visit found overdue entries and went
on for a minute. The median auditor had 363 sockets. `8a7fdfd` dropped the rest, lets no old entry prolong a visit, allows four prolonged
visits, and fetches a page's current keys first.

Reading that code showed an older fault. A sweep resumed its old entries after the last key that it had picked. If that key had been listed
again, at the page's end, all between were passed over for that peer. It now looks only in the part that it has read.
