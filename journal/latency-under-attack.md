# Where the p99 under attack came from

**Problem.** Honest clients' p99 at an attacked relay should at most double. It rose from 6.5 ms to 114-146 ms, at other relays
too, although the rig's attackers reached only 13,400 forged and 360 replayed heads a second of the 20,000 and 1,000 asked for.

## The attackers

Their rate was spent on batches for channels that were cut off, and up to two thirds of a replay went to whoever read their feed.
Now a head counts only once a target has answered for it, and the feed's readers get a flood of their own on top.

## The cause

We gave each target a core (`--own-cores`), and sorted its hand-ins by whether they needed custody. These are single runs of
60 relays on 10 cores of a busy machine, so the 69 other nodes had five.

| Run | p99, all | settled | needing custody (share) | Median relay's CPU | Worst fork |
|---|---|---|---|---|---|
| control | 14 ms | 9 ms | 55 ms (1.6%) | 2.5% | 2.3 s |
| replay | 312 ms | 9 ms | 462 ms (11%) | 7.3%, saturated | 41 s |
| replay, after the changes below | 16 ms | 14 ms | 65 ms (0.9%) | 3.5% | 6.2 s |

Settled hand-ins had not slowed at all. Every relay verified, stored and passed on the replays and a link for each, which filled
the machine. Custodians then answered late, and new heads settled late, so that seven times as many hand-ins needed custodians.
With 20 relays, which fitted, the p99 only went from 3.2 to 6.1 ms. Forgeries were never the problem.

| Change | Why |
|---|---|
| Relays take old entries from their two auditors, and from others [only late](burying.md) | Six peers each had a lane for each publisher, which together was no limit. |
| All links share one lane | No fork needs a link to reach a relay. With the row above, the median of 20 relays went from 8.8 to 3.0% of a core. |
| Auditors' streams have no narrow lane | An old fork behind a burst had to wait for the sweep, up to 5 s a hop. |
| A relay pauses while it sorts a batch of replays, or an inherited parcel | Each could hold the only core for milliseconds. Not measured by itself. |
| A flooder's large body is discarded unread | The allowance leaks a head every 10 ms, so nearly every body was split and hashed for one check. |

Spreading a quota over its hour was not needed, and would delay an honest publisher's heads after a partition.

## A pass that meant little

The first runs on a quiet machine met the goal: 37-45 ms without the attack and 40-51 ms with it. But that control was ten times
too slow to show anything. I blamed the shared disk, and data on tmpfs changed nothing. The slow hand-ins came every 2 s, at all
relays at once. All nodes poll on the same boundaries, and the rig served those thousand requests on the two cores that I had
given its clients. With a third of the cores the control fell to 4-5 ms, and five attacks of six stayed under twice that.
The figures are in `docs/performance.md` at b7e22d2.

## What is left

- One replay run reached 2.6 times its control, while the host was withholding CPU time. We have not shown that to be the cause.
- Over all relays, most of which share cores, a replay still raises the p99 to 16-22 ms from 5-6.
