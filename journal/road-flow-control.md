# Flow control for the new road

**Problem.** Overload outlasts its cause (K48, K70, U3). Each hop gives a head up after 8 s and ignores its late receipt, so delay makes work:
auditors got 620 heads a second and signed 130 receipts. Tuning the brake did not help, since its floor holds for each log and relay.

**Decision.** `internal/shared/flow` is the core of the replacement. [Streams, a runner and a backlog](road-streams-and-runner.md) go round it. This entry is from before any node used them. The core has five mechanisms:

1. A sender's credit is five beats of its own recent pace at that hop, plus one, within a share of heads and bytes.
2. Every queue on the road is first in, first out. Fairness comes from the credit, and from the order of the backlog at the head's own relay.
3. A head's link is drawn blind to credit. It is drawn again only once it has waited twice as long as four links in five keep heads waiting.
4. The head's own relay offers it again after three usual trips, and may waste one repeat for every four receipts. Any offer's receipt counts.
5. Urgent heads take a second road of the same kind.

## Options

`go test -run - -bench Overload -benchtime 1x ./internal/shared/flow`, with one constant changed at a time. The model has 60 relays and 12 auditors, a beat of 100 ms,
and a processor's cost for each head and frame. The load is five times what the auditors' cores allow. Three relays grant endless credit and drop everything.
Each cell has two worlds: auditors that can take 315 heads a second, about K70's, and 3,157. One seed each, so small differences mean nothing.
All but the first row are from before the review below.

| Variant | Receipts, of what the cores allow if frames were free | Repeated offers | Dealt to the liars | Seconds of work on the road |
|---|---|---|---|---|
| **Chosen** | 0.55, 0.76 | 8%, 5% | 6.5%, 5.4% | 8.7, 1.7 |
| Before the review: credit also has an even part of the hop's whole pace | 0.55, 0.77 | 9%, 5% | 5.5%, 5.3% | 12, 3.7 |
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

## What a second reader broke

Each has a test in `abuse_test.go`. The first seven were seen to fail before their fix.

| Fault | Before | Fix |
|---|---|---|
| A burst of 100,000 heads beside liars that drop. Only new receipts paid for repeats, and no more than 32 were saved. | 779 heads had no receipt after ten minutes | A repeat that brings the receipt is refunded. All are out in 21 s. |
| All of a relay's heads were swallowed, and then the road healed | 100 heads took 1,000 beats | The same refund: at most 40 |
| A head that every road refuses was "known lost", so it circled for free, ahead of the backlog | 5,000 offers of 50 heads in 100 beats | Only a head's first three offers can be free |
| A peer reopened its stream for new credit | The hop held 100 heads, with a share of 4 | The count belongs to the peer's name |
| An offer was forgotten once 16 shares of later ones had passed it, even answered ones | Its late receipt was lost, and nobody was told | Only unanswered offers count, and a forgotten one is reported lost |
| The even part of credit measured the other senders' heads | An idle peer saw 3, 9, 27, 85, 270 as another sped up | Deleted. Queues got shorter too, and liars are dealt up to a point more. |
| Results left in the order in which they came | That showed which heads shared a next hop | A frame's results are sorted |
| Nothing bounded bytes, or the results for a peer that does not read | | Bytes have a share, of which large items get half. A sender with results waiting gets no credit. |
| The urgent road's patience was fixed at 15 beats, so on a slow one a fifth of all offers were repeats | The runner's overload test got 719 to 755 receipts of 800 | It follows the trips, but one head in 15 beats need not wait: 771 to 787. A fixed 30 beats, tried first, changed nothing. |

The first reader's tests missed the two stalls because their load never stopped while liars held many heads.

Credit now counts only its own sender's heads, and a head in a backlog touches no credit at all. How soon credit returns still shows that a hop is congested, as any delay does.

## The length of a beat

`go test -run - -bench . -benchtime 1x ./internal/shared/flow`, with `second` changed. One seed each. Times run from the backlog to the receipt, which is nine beats in calm.
A head is at its home after about half of that, and this half is the road's part of exposure time. An acknowledgement does not wait for the road.
The first four columns have one-core auditors, at 500 and 10,000 heads a second. The last two are the overload above, in its faster world.

| Beat | Frames a head | Mean trip, s | Worst urgent fork beside liars that drop, s | Worst old fork beside them, s | Overload: of capacity | Overload: worst urgent fork, s |
|---|---|---|---|---|---|---|
| 50 ms | 6.6, 2.8 | 0.47, 0.45 | 0.45, 1.2 | 1.8, 1.8 | 0.66 | 1.2 |
| **100 ms** | 6.0, 2.0 | 0.93, 0.91 | 2.4, 3.9 | 3.6, 6.3 | 0.76 | 3.9 |
| 250 ms | 4.9, 1.2 | 2.3, 2.7 | 9.8, 6.0 | 9.0, 2.5 | 0.89 | 6.0 |
| 500 ms | 3.5, 0.64 | 5.9, 11 | 12, 12 | 32, 26 | 0.91 | 17 |

Each drop costs an urgent fork 15 beats. At 250 ms two drops use up its 10 s, and about one fork in a hundred meets two. At 100 ms it takes seven. So 100 ms stays, though 250 ms would save 40% of a busy road's frames.

## What is weak

- **The first burst is slow:** 5.0 s, since each of five stages starts at one credit. Four credits make it 3.4 s, and a starved road's queue 62 s. The first window should follow from the machine.
- **An old fork under lasting overload took 12 s, and 34 s in the starved world,** with liars that drop. A head that is dropped waits three trips.
- **Frames cost 24 to 45% of the auditors' cores.** With 100 links a relay, most frames carry one head. Narrower rows would help, and cost privacy.
- Liars on two hops drop a tenth of all offers, so under 10% of repeats needs relays to avoid links that swallow heads. Where over a fifth of all offers vanish, refunds no longer keep up, and a burst's last heads leave at one in 15 beats.
- Heads that every road refuses keep their room at the source, and use up its repeats, until `Wanted` says no.
- A liar's large false receipts can push out a true one with evidence, whose head is then offered again.
- Two stalling exits in a column of four stop its carrier, which its senders then pass by.

[The switch](road-switch.md) says what became of these weak points, and what changed once nodes used the core.
