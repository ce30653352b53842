# The road's beat does not give way to the door

**Problem.** At full size, the slowest forks were at the busiest relays, though the rest of the road had CPU to spare.
In [four of six dumps](full-scale.md#the-second-cluster), the beat's goroutine was waiting in its pacer. Each pause lets every waiting client go first.
So a full door took in more heads than the road was left the time to get out.

**Change** (eb386ed). Drawing from the backlog, sending frames and checking receipts have no pacer. Go still preempts them after 10 ms.
Verifying other relays' heads keeps its pacer.

`full-hourly-short`, one run each on the same [100 VMs](full-scale.md#the-fourth-cluster), the new beat first. The four busiest relays have a core each.
**The second run began worse, so this table may overstate the gain.** One auditor had taken 33,600 public heads by second 100, against 387, as if the logs had answered late at the start.
The second run of the fifth cluster had such a flood too, and its relays fell behind without the pacer.

| | With the pacer | Without |
|---|---|---|
| Worst of 122 forks | not out after 115 s | 40.2 s |
| The next | 13.9 s, at the start | 5.6 s |
| Relay-1's receipts in the first 100 s | 79,000 | 286,000 |
| Its oldest waiting head then | 94 s | 35 s |
| Relay-2's backlog then, under attack | 54,700 heads | 1,800 |
| Acknowledged heads that were not out at the end | some, after over four minutes | none of those checked |
| Acknowledged within 1 s | 96.6% | 97.6% |
| Median acknowledgement at relay-1 | 680 ms | 758 ms |
| Its clients that left unanswered after half a second | 54% | 77% |
| CPU of all nodes for a hand-in | 6.9 ms | 6.3 ms |

The cost is at the one relay that is still overloaded: its clients wait longer, and more go on to their next relay.

**Below saturation** it costs nothing. These are three alternating runs on one 32-core machine, with 20 relays, 10 auditors, 5,500 hand-ins a second and stores in memory. Relay-1 took 72 to 79% of its core.

| | With the pacer | Without |
|---|---|---|
| Worst of 76 forks at relay-1, s | 1.5, 1.5, 1.5 | 1.4, 1.5, 1.7 |
| p99 of acknowledgements, ms | 270, 268, 266 | 270, 266, 266 |
| CPU of all nodes for a hand-in, ms | 1.97, 1.89, 1.80 | 1.81, 1.73, 1.68 |

**A wrong guess.** I first tried to show this with 8 relays and 3 auditors on one machine. There all nodes were overloaded, and three runs of each showed no difference.
No test guards the change: it needs a full door beside a free road.

**Open.** Relay-1 still has five seconds of backlog by its pace, and a head that is 35 s old. Logs take equal turns, so the busiest log's heads probably bear nearly all of the wait.
Oldest-first for a part of the turns might bring the worst fork near five seconds. It was not tried.
