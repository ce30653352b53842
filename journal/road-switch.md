# K70: the switch to the new road

**Problem.** [Flow control](road-flow-control.md), [streams, the runner and the backlog](road-streams-and-runner.md) were built apart from the nodes. Putting relays on them must end the collapse,
and must cost no exposure time in calm and no privacy. The mix's old tests, with their limits, showed where it did.

## Mechanisms on one head's way

By reading, an old head met 30 before. From its crowd to its home's desk it now meets eight, which misses the aim of fewer than that. The door and the desk have their own bounds besides.

| | Mechanism | In place of |
|---|---|---|
| 1 | The backlog's room and turns | the pool's bound, the lodging's second account of the same room, two lines |
| 2 | The source's window, and a log's share of it | the own window, the window for each carrier, the brake and its floors |
| 3 | Credit, with its advance and the senders' turns | each hop's inbox bound, window, limit for a step and 8 s of patience; long polls |
| 4 | A frame's size | limits on parts and replies |
| 5 | A new draw for a slow or failed link | probes, suspects, shunned auditors, the homes' loads |
| 6 | Repeats that receipts pay for | patience, quick offers, back-off, doubted receipts |
| 7 | The interim result | notices |
| 8 | The urgent road | urgent places in five queues |

Pooled crowds needed nothing: [rounds](mix-rounds.md) had replaced them, and nothing still sent a note. The core that counts 50 clients is unchanged, but holds no heads now.

## What had to change, and what each change gave

| Seen | Change | Then |
|---|---|---|
| With one first credit, a first burst took 5 s in the model | An **advance**, which ends with the first head that queues | With results still on the beat, 171 of 1,000 heads had a receipt in a second |
| Results waited a beat at each hop on their way down | Results, and an auditor's heads, leave at once if the link has had no frame in this beat | All 1,000 in a second, as before the switch |
| Each node beat from its own start, so its phase named it | Beats follow the wall clock, twelve a second | Three hops in a step, as before |
| A log that stalls for 2 s would get its tag a second carrier | The **interim result** | One carrier. Deleting notices outright needs a patience of over 3 s, for each drop |
| A dropped head waited three trips, and a tenth were dropped again | A second of patience, two ways, never the last carrier. A round's receipts pay for its drops | 200 heads pass one liar in eight within 3 s, as before |
| A stall spent all saved repeats | Only an offer that others have overtaken is repeated from savings | |
| Frames too large for a slow link | See [U3](bugs/u3-slow-uplink.md) | |
| A relay that was cut off was the exit of 400 of its 400 heads | A new draw takes the relay itself only while it leads on. Without an auditor it offers nothing | Under 150, where chance gives 94 |
| A log that every road refused filled the source: 100 of 100 other heads stayed in | A log has three quarters of the room at most | 29 of 100 still waited, behind its repeats |
| The same | Refused heads wait apart, and their logs take turns | None |
| A burst filled every advance: 25,000 heads stood on a road that took 200 a second | The source's window | They stay in the backlog |
| Beside a flooded relay, the busiest honest one fell behind: 819, then 1,350 heads | Senders take turns in a link's line | Steady, at 500 to 780 |
| One flooding liar of 20 stopped all honest heads for 175 s, on a road of 100 a second | A carrier that is its own exit keeps each head in its sender's turns, and the advance follows the machine's speed (measured together) | They get 96% of their load, which is half the capacity |

**Wrong guesses.** I took the advance for a one-off cost of a few seconds. It is granted at every stage of every node, and caused the last three rows.
I expected first in, first out to be fair enough once credit is. Shares do even out, but by one head a trip. Giving the exit stage only to a relay's own column did nothing by itself for the last row.

## The backlog's disk

| Option | Against |
|---|---|
| Every head on the disk in the clear, read again at a start | A seized disk shows pending heads. Custody restores the same heads a second way. Each head costs a write and a second check. |
| A small record in memory for each head, as the lodging had | About 200 bytes a head |
| **Memory first, and the rest on the disk under a key that ends with the process** | A head from the disk is verified again. A restart loses heads that got `retry`, as before. |

A head on the disk takes 32 bytes of heap, 7 µs to add and 10 µs to take, besides its check (`BenchmarkAMillionHeads`, one run, of one head repeated; distinct heads add about 15 bytes).
Custody kept each head in memory too, at about 380 bytes. In a parcel that stays it now keeps 40, and reads the head back only if the mix lets go of it without a receipt, or the parcel must be sealed again.

## On real processes

One run each, on six cores of a busy machine.

| Scenario | Worst fork before | After the switch |
|---|---|---|
| `two-cores/old-heads` | 7.30 s | 7.35 s |
| `two-cores/malicious` | 1.96 s, median 1.19 | 2.45 s, median 0.65 |
| `two-cores/flood-replay`, which uses all six cores | 11.7 s | 6.8 s; 10 to 22 s in five runs once relays also kept every old head |

K70's own case has 12 relays and 4 auditors on one core, 40 hand-ins a second, and no auditor for five minutes. Before, 55 of 193 forks were missing 680 s after the auditors' return.
With the switch alone, all 193 were proven about 280 s after it, and no relay took over 120 MiB. That run ended before the busiest relay had drained, and one of 283 sampled heads, from that relay, was at no auditor yet.

Once relays also kept every old head, and senders took equal turns, the same core gave only 190 receipts a second for a load of 160. The backlog shrank steadily, but 26 acknowledged forks were still in 490 s after the return, when the run was stopped.
The busiest relay had half of the backlog, and a tenth of the road.

Giving heads that have waited 90 s eight turns at their carriers raised one relay's part of a simulated road to 55 to 62%, where an equal part is 25%. On real processes, 33 forks were in after 300 s against 43, in one run each and beside other changes.
That did not justify telling carriers of a head's wait, or giving liars eight turns, so it is not in the tree.

## What is weak

- A liar can make a hop hold 2 MiB, since the largest receipt must fit. One account for all of a peer's hops would cut that to a third, but let one stage crowd out another. It is not built.
- Custody's memory is small only while its parcels stay where they are.
- A head that begins to conflict while it waits is moved ahead by custody's next offer, but not if it rests there.
