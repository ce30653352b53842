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

What still grows is the number of visits, at about 0.8 KB each. The simulation does not count their handshakes.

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

Session resumption was again not built: it would save the signatures, about a fifth of a connection's cost, and only from the second
tour on. A visit by one datagram under a cached key would remove most of what still grows. It needs a second port and a protocol beside TLS.

## Floods at an auditor

With 480 nodes on 32 cores, current entries waited behind replays at the auditors. The first fix (`ba3a309`) took old entries from one
peer at a time, and rested as long as it had worked. That made it worse: in one run of each, evidence took up to 17 s from the first
auditor to the last before, and up to 37 s with it. Other changes lay between the two runs.

The rest was wall time, and a starved node waits far longer than it works. So the flood lasted, and every visit found overdue entries and went
on for a minute. The median auditor had 363 sockets. `8a7fdfd` dropped the rest, lets no old entry prolong a visit, allows four prolonged
visits, and fetches a page's current keys first.

Reading that code showed an older fault. A sweep resumed its old entries after the last key that it had picked. If that key had been listed
again, at the page's end, all between were passed over for that peer. It now looks only in the part that it has read.
