# `retry` must not multiply

**Problem.** An overload outlasted its cause ([K48](bugs/k48-overload.md)). A relay with 30 s of backlog said `retry`, and verified and kept the head all the same.
Its client took the head to three more relays, which did likewise, for 30 s.

All real runs are on five cores of a shared machine, whose speed moved by a fifth between runs. "Before" is main just before 2b22ac3a, and "after" is 9b95e0c8.

## Three minutes in place of 30 s

20 relays, 4 auditors and the rig share the cores, at 1,100 hand-ins a second. Sixteen busy loops run for 30 s, which leaves the nodes half of their CPU and the road a third of its pace.
The figures are for the 25 s that begin 5 s after the loops end. Runs were made in turn.

| | 503s a second | Heads verified a second | Most spare heads | Heads left at the end |
|---|---|---|---|---|
| f30f5db8, one run | 2,300 | 6,600 | 123,000 | 178,000 |
| That with only this change, one run | 16 | 2,400 | 1,200 | 56,000 |
| Before | 500; 3,100; 2,000 | 3,300; 8,500; 6,500 | 28,000; 158,000; 109,000 | 54,000; 214,000; 164,000 |
| After | 0; 0; 0 | 2,300 each time | 3,900; 4,700; 3,800 | 23,000; 49,000; 55,000 |

After the change, relays still reset the connections of up to 95 heads a second.
The collapse began after the CPU was back: the pace of the slow half minute made the allowance small just then. I left the measure of the pace alone.
With three minutes it no longer turns anybody away here, and a pace that fell more slowly would promise too much on a road that stays slow.

Beyond three minutes a head is no longer verified. `Retry-After` is a third of the backlog, in steps too coarse to show one head. Its gain is not measured, since the rig's clients ignore it.

**Cost.** Old forks wait in the longer line: up to 36 s in one such run. A scenario whose road is short for long still misses its exposure. It just does not get worse.

## Turns

Heads that the mirror proves consistent get a tenth of the turns, and those that a page refutes are urgent. A cold network has few consistent heads in its backlog, and one run showed no gain.
Overdue heads now get two turns in three. With one in two, three minutes at half the pace could take twelve. That also cures K180.

## The door

One of eight cold relays has all the clients, who do not retry, and a third of a core. Hand-ins acknowledged within 2 s, a second:

| Offered, 10 s each | 800 | 1,600 | 3,200 | 6,400 | then 400 | Not told within 1 s at 6,400 |
|---|---|---|---|---|---|---|
| Three minutes only, one run | 754 | 803 | 538 | 314 | 331 | 1,770 |
| That, and the listener gives way, one run | 697 | 703 | 625 | 385 | 392 | 87 |
| Before | 781, 792, 776 | 677, 773, 724 | 498, 566, 516 | 336, 461, 390 | 346, 319, 360 | 1,455, 1,426, 1,103 |
| After | 777, 738, 676 | 594, 656, 673 | 471, 545, 510 | **212, 201, 236** | 392 each time | 62, 13, 226 |

So the relay now reads nearly every hand-in and is back at once, but **it serves fewer, and misses the goal of 90%.** To accept, look and reset takes 31 µs, half of it in `close`, and to serve about 330.
At ten times the capacity that is nearly the whole core. Only dropping connections unread would hold 90%, and forks would go with them.
The late reader takes the rest: its sixteenth is of a whole core.

A mature relay on a whole core, with replayed requests, one run: 5,000 of 5,000 a second, 3,850 of 10,000 and 4,200 of 12,500, which was the most that the clients could offer.
A sixth to a third had no answer in 2 s, presumably since the kernel's queue of 4,096 was full. All 60 forks of that run were out in 5 s.
On a ninth of a core that queue is seconds long, and everything in it late: at eight times the capacity nearly nothing was served.

**The late reader starved.** It rests fifteen times as long as it has worked, and the almanac's veil of some milliseconds for each head counted as work. By the code that left it a few dozen heads a second.
That fits the forks that got `retry` at full size and never came out, though those runs were not repeated. It now looks a hand-in's heads up together, outside its time, and checks only those that no page has.

## What did not work

| Tried | Outcome |
|---|---|
| A head whose seal failed joins the consistent ones | No gain in the simulation: 39 to 50 acknowledgements a second with it, and 37 to 50 without. A lower place saves no work, and the head may be a fork. Real runs had hardly any such heads. Not committed. |
| A window on the hand-ins that are sealed at once (753a51b8, removed in d5a08961) | It took simulated slow relays at twice their capacity from no acknowledgements to 70 to 100 a second. But a flaw in the simulated cores had made that collapse. With it mended: 46 to 82 with the window, and 49 to 84 without. |
| The same window, but the excess is verified and kept as spare heads | 15 to 23 a second in the flawed simulation, and no recovery. Refusing must come before the check. |
| Deleting the trickle | It was gone in e18f4f85. After a long outage a relay then acknowledged nothing for up to three minutes, which a second reader found against the rule. It is back. |
| Deleting spare heads and their saver | Rejected by reasoning. A relay that is not ready, or whose door is full, must still mix a fork, also over a restart. Counted with acknowledged heads, clients' repeats would fill the three minutes. |

**Not fewer parts.** The door and the backlog have seven queues, as before. The band of 150 s in which a head got `retry` and was kept is gone. The tenth of the turns and the listener's pause are new. So there is one limiter more.

## Open

- Where relays' own cores are the limit, an old fork that gets `retry` is lost once the memory for unread heads is full: 16 of 32 at twice the capacity, in the simulation. [A spool](spooling-unread-heads.md) has since cured that.
- Impatient clients make up to seven times the requests, and the busiest relay on a shared core then only refuses. Twelve relays on one core served 470 to 680 a second of about 890, and f30f5db8 400 to 810, one run each.
- `TestSixtyRelaySet` needs 16 cores, and was not run for this.
