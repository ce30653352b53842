# Flow control for the new road

**Problem.** Overload outlasts its cause (K48, K70, U3). Each hop gives a head up after 8 s and ignores its late receipt, so delay makes work:
auditors got 620 heads a second and signed 130 receipts. Tuning the brake did not help, since its floor holds for each log and relay.

**Decision.** `internal/shared/flow` is the core of the replacement. No node uses it yet. It has five mechanisms:

1. A sender's credit is five beats of its own recent pace at that hop, plus an even part, plus one.
2. Every queue on the road is first in, first out. Fairness comes from the credit, and from the order of the backlog at the head's own relay.
3. A head's link is drawn blind to credit. It is drawn again only once it has waited twice as long as four links in five keep heads waiting.
4. The head's own relay offers it again after three usual trips, and at most once for every four receipts. Any offer's receipt counts.
5. Urgent heads take a second road of the same kind.

## Options

`go test -run - -bench Overload -benchtime 1x ./internal/shared/flow`, with one constant changed at a time. The model has 60 relays and 12 auditors, a beat of 100 ms,
and a processor's cost for each head and frame. The load is five times what the auditors' cores allow. Three relays grant endless credit and drop everything.
Each cell has two worlds: auditors that can take 315 heads a second, about K70's, and 3,157. One seed each, so small differences mean nothing.

| Variant | Receipts, of what the cores allow if frames were free | Repeated offers | Dealt to the liars | Seconds of work on the road |
|---|---|---|---|---|
| **Chosen** | 0.55, 0.77 | 9%, 5% | 5.5%, 5.3% | 12, 3.7 |
| The same, but credit remembers the hop's best pace | 0.53, 0.78 | 13%, 5% | 5.8%, 5.3% | 14, 3.9 |
| First draft: that, and the latest beat weighs 0.25 in a pace, not 0.15 | 0.55, 0.78 | 29%, 7% | 5.5%, 5.2% | 32, 10 |
| First draft, credit for 3 beats | 0.54, 0.76 | 7%, 5% | 5.6%, 5.3% | 11, 1.9 |
| First draft, for 8 beats | 0.62, 0.79 | 9%, 9% | 6.2%, 5.6% | 95, 47 |
| First draft, at least 4 credits a link | 0.61, 0.75 | 15%, 16% | 6.1%, 5.2% | 84, 18 |
| First draft, at least 32 | 0.59, 0.80 | 7%, 18% | 5.0%, 5.3% | 279, 55 |
| First draft, a link is slow beside the median one | 0.57, 0.79 | 25%, 8% | 8.9%, 7.5% | 35, 9.9 |
| First draft, a link is slow after a fixed 0.4 s | 0.55, 0.79 | 19%, 16% | **21%, 14%** | 40, 9.4 |
| First draft, repeats after a fixed 1.5 s | 0.53, 0.68 | 20%, 20% | 5.6%, 5.2% | 33, 13 |
| The same, with no bound on their share | **0.26, 0.25** | 60%, 69% | 6.0%, 5.3% | 67, 32 |

Five of each variant's percent of repeats are the heads that the liars drop. An urgent fork took 2.4 to 3.9 s in every variant, which is one or two drops.

## Wrong guesses

- I expected five beats of credit to mean five beats of queue. But heads leave a first-in, first-out queue in the bunches in which they came. With a weight of 0.25,
  a bunch of k earned credit for 1.25 k, so queues grew. The weight times the beats must stay under one.
- Remembering a hop's best pace was to speed up the burst of a round. Bursts of 20,000 heads, 15 s apart, took 5.0, 1.7 and 1.5 s with it and without:
  the credit that is left over from one round serves the next. It is deleted.
- Sending a head by whichever link has credit is the obvious design. The fixed 0.4 s comes close to it, and gives liars three to four times their share of first hops, each of which shows a head's relay.
- The first draft never earned repeats, so a dropped fork waited 20 s in calm. Only the table's worst fork showed that.

## What is weak

- **The first burst is slow:** 5.0 s, since each of five stages starts at one credit. Four credits make it 3.4 s, and a starved road's queue 62 s. The first window should follow from the machine.
- **An old fork under lasting overload took 19 s, and 36 s in the starved world,** with liars that drop. A head that is dropped waits three trips.
- **Frames cost 23 to 45% of the auditors' cores.** With 100 links a relay, most frames carry one head. A longer beat or narrower rows would help, and cost exposure time or privacy. Not compared yet.
- Liars on two hops drop a tenth of all offers, so under 10% of repeats needs relays to avoid links that swallow heads.
- The model gives the urgent road all the processor that it wants. A node must cap that, since anyone can replay a fork.
- Two stalling exits in a column of four stop its carrier, which its senders then pass by.

## To wire it in

- `machine/peer` needs a stream. One frame then carries a link's offers and replies for all stages and both roads. A stream that falls silent is closed, which replaces the probes of `mix.Roads`.
- The mix keeps crowds, rounds and the grid. Its brake, windows, flights and patience go, with `shared/hop`, the notices and the auditors' windows and loads.
- The backlog that `Source.Beat` asks for must come from the disk, in a fair order. The door admits by its length over the pace of receipts.
- An auditor calls `Take` only when it has a free core, and a head that waits for its log must not stay in the hop's count, or else a slow log slows all.
- **U2.** Draw a random number for each offer, and have the receipt's leaf name it. A new one for every offer links no two of them, and needs no clock. It costs a hash for each offer, and the entry
  can no longer give one receipt to several relays. [What spoke against it](u2-replayed-receipt.md) was mostly the earlier protocol.
