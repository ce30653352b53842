# A partition at the edge of capacity

**Problem.** `scenarios/partition.toml` cuts 60 relays and 12 auditors in two for 30 s, at 2,000 hand-ins a second. On 32 cores and one disk the road then takes about 6,500 heads a second,
and the clients bring about 5,600. So the backlog hardly shrinks, and the run misses its 20 s. It is excused as K48, as it was on the old road.

One run of each row, in this order. Each has the changes above it.

| Change | Hand-ins acknowledged | After a retry | Worst fork after the heal | Spare heads |
|---|---|---|---|---|
| None; stopped unfinished | | | | 38,000 at the busiest relay, which got 350 receipts a second |
| Spare heads yield on a congested road, and auditors merge their files more rarely | 99.4% | 17,024 | 107 s | 433,000 in all, 40 s after the heal |
| **The measured pace falls slowly, and starts from the calm rate** | 100% | 3,395 | 75 s | 13,000 in all, 13 s after the heal |

**The pace.** When the road stalled, a relay took the trickle for its pace within seconds, and said `retry`. Each such client left spare heads behind and brought them to a second relay: delay made work.
The pace now takes over a minute to halve. The price is that a relay whose road has really become slower acknowledges too much for that long. The figures in [overload-cases.md](overload-cases.md) are from before this change.

**Spare heads.** I guessed that other relays' spare heads were starving the busiest one's acknowledged heads, and that holding them back would cure it. Heads on the road fell from 34,000 to 7,000 (sampled at different stages),
but every relay had an acknowledged backlog, and the busiest still got only its equal turn. That is K89. The change stays, because a head that was promised nothing should not delay one that was. Its own gain is not shown.

**Merges.** Auditors wrote 330 MB/s of the disk's 440. With twice the memtable and twice the files before a merge they wrote about 230, at another stage of the run.

**Not followed.** For the first 10 s of the cut almost nothing left the relays, on either side. A third of the auditors' time in the drain went to reading and hashing tiles in `Mirror.RootAt`.
