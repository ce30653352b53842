# What the door remembers, and what a probe can learn

A log that has tagged a victim can hand the tag to a relay itself. If the answer is quicker, or the
ticket ready sooner, because the victim came first, the log has found the victim's relay.

## The table of settled heads

The old table learned a head's bytes from the first hand-in, and a cache kept its proof. So for a
public head, which a tag within the budget is, the second client saved a signature check. Both are
gone. The table is filled from the feed, and no proof is kept for having been asked for.

The price: a head with extra signature lines always has its signature checked. Proofs were a third
of the work for settled heads with `?pollen=1`, until those of the latest were [made ahead](roofline.md#what-each-change-gains).

Wrong guess: that the canonical bytes are what clients send. Half of all ECDSA signatures are not
canonical, and a test failed every other run. The table now has both forms of a CT head.

## Measured

- `costbench.TestPendingHeadsTakeAsLongAsUnseenOnes`, a real relay on a busy machine, 1,000 heads of each kind:
  medians of 2.10 ms pending and 2.14 ms unseen. The pending one is the faster of a pair 50.6% of the
  time, and chance is 50% ± 1.3.
- `relay.TestAProbeLearnsNothingFromAnswersOrTickets`, simulated time: a head that is pending or has had
  its receipt gets the same answer and charge as its unseen twin. Its ticket waits for a later crowd, and then says the same.
  It once compared one pair, and failed about one run in 200: each head draws its own way, and ways differ by up to four beats.
  In 420 pairs the twin was ahead as often as behind, in both states, so that was no leak. It now compares the mean of 24 pairs
  against the same two beats (167 ms), in both directions. In 290 trials the largest mean was under 50 ms.

Not measured: a ticket's timing on real machines, where an auditor that already has the head or its tile
may answer sooner, and the caches of the store and the CPU.

## Which ticket to forget

Tickets have 32 MiB, and a bridge takes 1 KB. The relay draws 32 tickets, and forgets one that was
served, or else the one with the largest product of its age and its client's bytes. Simulated with
1,600 tickets a second, each collected after 5 s, of 24,000:

| draw | flood | honest tickets lost |
|---|---|---|
| each ticket alike | one address, 40 tickets of 256 heads a second | 6,814 |
| by bytes | the same | 24 to 29 |
| by bytes | 20 addresses | 43 to 48 |
| by bytes | none | 9 to 17 |

A flooder's tickets are few and large, so an even draw seldom found one. After these runs a busy relay
also began to forget a ticket as soon as it is served: in the full network, tickets and their bridges were about a quarter of the busiest relay's live heap.

## Custody's room

Each address has a fair share of custody, with a reserve for conflicting heads. A charge ends with that
hand-in's own receipt. Ending it with anyone's would have let a prober read others' hand-ins off its own account.
