# K111: the checker took folded heads for lost ones

There were two causes. No run has shown a loss, but the disks of the two runs that first failed were not kept.

## A head that is proven long after its log went dark

`folding-faults` failed once: a head of size 49,769,984 came 37 s after its log went dark, was unresolved on every feed, and was gone 34 s later.
The checker assumed that nobody can prove a head two windows after the log has gone. The spool ended that.
A size that is a multiple of 256 needs only a tile of level 1, which another home may have spooled. Each head that is proven from a spool also adds hashes to the mirror when it is folded, and those prove its neighbours.

`sim.AHeadThatIsProvenLongAfterItsLogWentDarkLeavesItsRoot` plays the first way. The head is unresolved for 0.6 s, and is folded a window later. After all auditors have restarted, its rival is still proven without the log.

| Option | Result |
|---|---|
| The lead asks the other homes before it publishes. | Not built. It delays "held", and a neighbour's proof can still come at any time. |
| The observer polls unresolved heads. | Not built. A head's age counts from its arrival, so one that is proven late is folded within a second. |
| Excuse multiples of 256. | Not built. It is weaker, and 49,983,208 was proven late too. |
| Hand in a rival of each missing head. | Not built. Those forks would be in no plan. |
| `/v1/heads` gives the root that the mirror keeps at that size. The observer asks every auditor after the sweep. | Chosen. The question holds only the size and the log is dark, so an auditor that lost the head and has no hashes cannot answer. The spool does not count. |

To test the check, we built a product that drops heads of size 40 modulo 256 after the window, and ran `folding-faults` with real processes.
Three rules failed. Of 25 unresolved heads that were gone, 19 had no root anywhere, and all 19 had such a size. Two others had come 36 and 46 s after the log went dark, and three auditors had their roots.
A first mutant that only dropped the records broke one rule for one head, since the network brought the others back.

The checker named only the 3 of those 19 that came over two windows after the log went dark. It excuses the earlier ones, as before. Asking for their roots too would be stricter.

**Wrong guess.** We thought that the head was folded between two look-ups. The observer had stopped looking once it had seen it unresolved.

## A head that no look-up ever saw

A scenario with three power cuts and two wiped auditors failed for 12 heads of live logs. Their tickets went with their relays, and look-ups lagged by up to 26 s, with a window of 15 s.
A repeat failed for one head, of size 371,531,210, and all five auditors had its root. That is far below the mirrored range, so the head had very likely arrived and been folded.
In `folding-faults`, the 99th percentile from hand-in to first look-up was 9 and 11 s in two runs, and 32 s on a much busier machine. So it could fail this way there.

| Option | Result |
|---|---|
| 1,024 look-ups at once in place of 48, at most a quarter of a window apart. | Dropped. The repeat above had it, and still failed. One of two runs of `folding-faults` with it collapsed for minutes, on a machine with a load near 100. We could not tell which of the two caused that. |
| Accept the root of a head that nobody saw. | Not chosen. A mirror has the roots of recent sizes anyway, so a head that its relay lost could pass. |
| Accept that root only if no look-up of the head was answered for nearly a window. | Chosen. The record has each head's longest such gap. Look-ups are a quarter of a window apart at most, so only a held-up observer leaves one. |

With look-ups held back for the first 50 s of `folding-faults`, the earlier checker called 246 heads lost. The present one passes the same record, and counts them as not judged.

**Limit.** A head that was lost during such a gap passes if its ticket is gone too, and a mirror has its root anyway.
