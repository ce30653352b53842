# Replays on the road

**Problem.** At full size the homes of a mature network got 9,100 heads a second at any load, and honest relays offered about 1,000 of them ([the table](where-the-time-goes.md)).
The rest were liars' replays of heads that every relay has in its almanac. By the phases' counts, 7,500 a second went through the three attacked relays, 700 straight to auditors, and some hundreds came as made-up estates, which heirs sent up as their own.

## What cannot be done

An honest relay with a new or small disk sends up just such heads, and needs a receipt for each. The busiest would send 3,600 a second. A liar sends 1,000.
Nothing in an offer tells the two apart, and whatever the honest one could say, the liar could say too. So no rule removes replays. It can only give a liar no more than an honest relay needs.

| Option | Outcome |
|---|---|
| The hop answers "this is in a page", and that frees the head | Rejected by reasoning. It is a second kind of receipt, and a lying hop could free a fork with it. A page's digest proves no single head. |
| The hop refuses a paged head unless the offer says that its relay lacks the page | Rejected by reasoning. It would stop the rig's liars only because they would not say so. |
| The entry auditor signs at once | Rejected by reasoning. Auditors have the contents, and cannot tell what a page has. The head would be on no three auditors' disks. |
| The exit adds the page's proof, and the home does not ask the log | Rejected by reasoning. It saves only what a long-running auditor does not pay anyway (below). |
| Less credit for a sender whose heads are mostly paged | Rejected by reasoning. A fork would wait in that sender's line. |
| Less credit for an exit that sends far more than the entry's other exits | Rejected by reasoning. Each of the rig's liars sends an auditor about 30 a second, and the floor would have to be higher than that. |
| **Each link has an even share of paged heads, and the rest are reported lost** | Chosen. An honest relay draws its carriers evenly, so it needs a hundredth of its rate on any link. |
| **An heir leaves out the heads that its door would answer from a page** | Chosen. They are settled. |

Within the share a head costs a filter in memory. Beyond it the look-up is exact, since a rival of the same size passes that filter. It runs apart from the road's workers, since it may wait for the disk.

## Gain

24 relays and 6 auditors on four cores, with 120 days of pages and 400 hand-ins a second. One liar replays 1,000 heads a second at one relay, whose share for it is 171 at this size.
Three runs each, in turn. A compiler shared the cores with the first. The last column is one run in which the same liar aims at all relays.

| Each second | Before | After | After, spread evenly |
|---|---|---|---|
| Heads at exits | 686, 737, 735 | 202, 204, 201 | 780 |
| Offers of honest relays, heirs included | 78, 73, 71 | 9, 10, 10 | 14 |
| Heads that the liar offers to auditors | 205, 195, 191 | 200, 201, 210 | 7 |
| Heads at homes | 820, 906, 905 | 369, 373, 368 | 789 |
| Requests about old ranges in the whole run, in thousands | 22.3, 22.3, 22.6 | 9.1, 9.9, 9.8 | 22.6 |
| Auditors' CPU for a hand-in, ms | 3.8, 2.1, 2.0 | 1.5, 1.3, 1.5 | 1.9 |
| All nodes' | 7.3, 4.3, 4.2 | 3.5, 3.1, 3.6 | 4.0 |

The heirs' change by itself is the second row, and the share's is the rest of the first. Sixty relays with their pages did not fit those cores: that run collapsed before any change, and says nothing.

At full size, in one run of `beyond-peak` with all of that hour's changes, homes got 1,700 heads a second in place of 9,100, and about 800 of those came straight from liars. Auditors took 9 cores in place of 17.

## How much was the rig's

The rig's homes know none of the history. Homes that had run for months would have every hash, and would keep each replayed head for the window.
In the profile of an auditor in the first run, asking the log, making proofs and taking copies were about a third of its time, so roughly that much of a replay's cost at auditors was the rig's. Frames, checks and receipts are not, and neither is any of its cost at relays.

## A share at the exits was wrong

At first a carrier's link to an exit had an even share too, ten heads a second at full size, and the full-size run above had it. A review showed by arithmetic that liars who spread their replays fill those links.
An exit cannot tell whose heads it drops, so an honest relay without pages would have lost up to 95% of its offers with them. That share is gone. It held back little, since a liar can offer to auditors directly.
By calculation homes now get up to 1,000 more heads a second from the rig's liars; that was not run. The small network has one row, so its figures stand.

## Left

- **The gain rests on the liars' aim.** The rig's liars send most of their heads through three relays. One that spreads 1,000 a second over all carriers has each carried as before, as the last column shows, and so would one that sent them all to auditors. The rig's liars are unchanged, and they count a refused head as delivered.
- A replay with other bytes, such as a further signature line, is carried.
- The share of an exit that has no auditor, at the relay which stands in, is still common to all whose heads it carries.
- Replays of heads that are too young for a page are carried.
