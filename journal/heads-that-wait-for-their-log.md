# Heads that wait for their log

**Problem.** A head that had no answer from its log after 2 s went to every auditor as unresolved, and to 3+f relays. Each auditor then checks and stores it, and drops it again once it is proven.
The 2 s also ran while the head only queued for one of the 64 open requests, or for the auditor's core. So a late head made others late.
Each repeated offer of such a head was stamped and sent whole to its relays again.

## What shows it, and what does not

I first expected this to be the collapse of the sixty-relay scenarios. On real processes it was not:

| Run of f30f5db8, one each | Unresolved heads | What happened |
|---|---|---|
| 18 relays and 8 auditors on three cores, ideal logs on other cores; 1,100 hand-ins a second for 35 s, then 350 | never over 18 in all | Receipts fell from 1,750 a second to 660. Relays got up to 3,500 requests a second, and left the auditors a quarter of the CPU. That is the door's loop. |
| `honest-logs` at that size on four cores; 800, then 300 | 43,000 in all; two of its logs refuse requests | The same. Following the feeds was 14% of the auditors' CPU. |
| `partition` at that size, with everything on two cores | up to 7,400 in all, of ideal logs | 30 to 700 receipts a second |

So the loop needs a log that is really slow, or one that shares the nodes' full cores, as the rig's logs do in CI.
The [simulation with processors](simulated-overload.md) shows it in two settings: logs that answer in 2 s, and cores whose queues grow to seconds.

## The changes, one at a time

Receipts a second in `TestSurgeByHand`, with a capacity of 160. One run each, before the door's and the peers' changes. Each row has those above it, and the last two also the first trims of [smaller costs](#smaller-costs), which the model hardly prices.

| | `late-logs`, 1x60 | `long-slices`, 2x60; the next 30 s | `long-slices`, half of each core for 30 s; the next 30 s | `network`, 2x60 | `limited-logs`, 1x60 |
|---|---|---|---|---|---|
| a0919dff | 104 | 33; 0 | 28; 21 | 179 | 179 |
| A repeat of an unproven head is confirmed by its digest | 104 | 46; 0 | 32; 29 | 179 | 181 |
| **One line for each log, and bulks** | 176 | 181; 214 | 41; 159 | 195 | 179 |
| Credit comes back only with the next tick (taken out again) | 177 | 185; 197 | 26; 200 | 195 | 180 |

With `late-logs`, 6 of 15 old forks were not out at the end before, and afterwards all were in 7.5 s. The digests gain little by themselves. They stay because they remove a case: proven heads were confirmed so already.

**The line.** A head waits 5 s for a log that answers others, and 2 s for one that answers nothing. Questions go to the newest head: in order of arrival, a log that cannot keep up would answer each just after it was given up.
Two minutes of waiting would be allowed, but a relay offers its head again after 10 s, and a log that is too slow for good gains nothing by it.

**Bulks** send the same heads in fewer blocks and deposits. In `honest-logs` at 520 hand-ins a second on four cores, syncs for a hand-in fell from 1.75 to 1.34 and frames from 16.4 to 14.6, in one pair of runs.
No gain in CPU showed: over three pairs at the edge of the capacity, the host's speed decided which run fell behind, and the worst run was of the new code.

Nor did a gain show with twelve auditors and six logs that allow each 10 requests a second, at 350 hand-ins a second. Auditors used about 2.4 cores before and after, held 24,000 unresolved heads each, and stayed under 230 MiB.
An unresolved head costs another auditor about 60 µs there, with its later removal. At 6,400 a second that is nearer 0.4 of a core than the quarter that was hoped for.

**Credit with the tick** (c810c3de) let every head hold its credit for one pass through the core's queue. It halved the worst fork in an early model whose queues were too long, and I built it on that evidence.
With twelve auditors on one real core, receipts were 1,470 a second without any of this, 1,460 with the line and 1,490 with the tick as well, in one run each. At the edge of the capacity, more heads seemed to queue with it.
The road's worker already gives way to all other work, so it is gone.

**A wrong first rate.** Sixteen heads at once made the rest of one burst wait for the bulk, and `TestASlowLogGetsEachQuestionOnceAndFewAtATime` missed its 5 s. The burst is now 256.
Leaving heads that were given up to the review took 25 s to decide them in that test, against 10 s before. The line now asks about 256 of them while it has nothing else to do, which takes 7 s.

## Why a backlog drained at a third, with auditors half idle

At full size receipts ran at 13,000 to 20,000 a second after a burst, while the machines that played the logs were up to 19 s late.
A log had 12,800 places in the whole network, and a late head kept its place for 2 s. A head without a place kept its credit, so every other log's heads waited behind it.
The busiest log has 31% of the heads, so its 6,400 a second held the road to 20,800. Checking those costs each auditor about half a core.

That is calculated, and fits the figures; the run was not repeated. The relays' retries will have had a part too.
`TestAFloodAtASilentLogIsHeldEverywhereAndHoldsUpNoOtherLog` shows the mechanism: behind 3,000 heads of a silent log, another log's head took 6.6 s, and now takes 0.5.
A home now has 4,096 places for a log, where it had 160 in a network of 80, and a head that the log answers within 5 s counts against no rate.

The 6,400 stay as the bound on what one log can make every auditor check. If a log leaves more than that unanswered for a minute, its places fill and the road slows as before.

## Smaller costs

Shares of a node's CPU, from one profile each.

| Work | Before | Change |
|---|---|---|
| Once a log had forked, each proven copy was read and verified again, to learn where its proof leads | 8% of an auditor at full size | That is known when the copy comes. |
| Each fetched tile had 32 open heads read and searched for witness links | 2 to 5% with thousands open | The search begins at the smallest head that has a link. |
| A full relay scanned its store twice to drop a quarter, and read each of those once more | 14% with a budget of 200 MiB | The listings in memory give the floor and spare the read: 10%. One scan is left. |

## Queues and limiters

| At a home | Before | After |
|---|---|---|
| Queues | heads that wait for a place; requests that wait for one of 64; the pace's turns | the line; the pace's turns |
| Bounds | places; late questions; open requests; the 4 s in their queue | places; late questions; open questions; the prompt rate; the size of a bulk |
| Clocks | two, with a chain of timers for each 50 ms | one tick |

## Not done

- The outbox holds no credit. It waits for relays, and a lying one could then stop the road. It is bounded for each holder.
- The review holds none either. It asks 16 questions at a time, whatever the road does.
- After an overload, relays that took copies for slow ones may pull from each other a hundred times a second for a while. Letting a guest wake its link only once a second did not end that: one run had 104 pulls a second with the change, and one without had 22.
- A head whose way back has closed is still kept. Its repeat then costs a look-up.
