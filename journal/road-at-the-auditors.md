# The auditors' end of the road

**Problem.** Windows of 12,800 and 38,400 heads, whatever the machine, let in far more than a starved auditor could finish before each hop gave the heads up (K70).
[Credit](road-flow-control.md) replaces them. But credit measures only the time until a head is released, and most of a head's cost comes after its signature check: the log, and three disks.

## When a home releases a head's credit

The first three options were rejected by reasoning, and not built.

| Option | Outcome |
|---|---|
| At once, and drop what does not fit | Delay makes work again: each dropped head comes back. |
| At once, and block the cores while the disks are behind | The same cores serve the entry and the urgent road. |
| With its receipt | A silent log holds credit for 2 s a head, and slows every log. |
| **At once while under four batches are at the disks, and else when its own batch begins** | Chosen. A head that must ask its log takes one of that log's places instead, and keeps it until its batch begins. |

A head that is not consistent is published before it waits for any other node's disk.

## Passing a home by

At first only a link without credit turned heads to the next home. An independent test broke that twice, with four auditors at 100 hand-ins a second and one of them faulty for 40 s. One run each:

| The home | Before | After |
|---|---|---|
| can be called, but reaches nobody, so it drops each head | 94.8% of heads let go in 12 s | 100% |
| has a hung disk, and sends only interim results | worst fork proven in 39 s; 80.5% let go in 7 s | 12 s; 94.5%. The old road had 20 s and 92.7%. |

Every repeat had met the same home. An entry now puts a home last if it has dropped a head or ended no offer for 5 s, until its next receipt or for a minute.

## Own slowness

The 2 s for the log are 40 of the node's own ticks. With 16 nodes on one core at ten times their capacity, none of 3,042 inquiries ended unresolved.
Nor did any of 3,069 with a plain timer, so there the gain is the credit's. The ticks are for pauses, and no run has shown their gain yet.

A head that is already kept still costs a signature check unless the runner remembers it. A look-up in its place would need a way to build a head without verifying it.

## Overload in the simulation

`sim.Processors` charges auditors for each verification and message. Capacity is what their cores allow at a head's cost in calm. The load is five times that, and 5% of the relays swallow everything.

| Nodes | Capacity, heads/s | Heads kept, of capacity | A head's cost, of that in calm | First of five old forks |
|---|---|---|---|---|
| 24, 40 runs | 103 | 0.90 to 1.01 | 0.99 to 1.08 | 2 to 13 s |
| 480, one run, with one fork | 968 | 0.96 | 1.03 | 2.5 s |

The large run takes six minutes of CPU, of which the road is a small part. With a longer burst and its drain it had not ended after five minutes on the clock, so only the small one drains.

## Wrong guesses

- With real processes, 25,000 heads queued on the road. The suspect was the heads that wait for their log. A dump of an auditor's goroutines showed eight of those. The heads were in the relays' advances.
- The first overload test asked only that its old fork be out after the drain, and so missed that queue. `two-cores/flood-replay` did not: 15 and 18 s, against 9 s on the old road.
- Liars that only swallow hid a worse one. One relay of 20 that flooded through all the others stopped honest heads for 45 s, and then kept 70% of the road. `TestALiarThatSpendsAllItsCreditLeavesTheOthersTheirPart` came of that.
- Copying old tiles in a new network was thought to be a large part of an auditor's CPU. In `honest-logs` it is under 1%.

## The mix's study

It now runs the real `flow.Source`, with untraced heads beside the traced ones, since their receipts pay for repeats. Hops are a fixed delay, so it says nothing of a congested road.
`go run ./internal/rig/mixstudy -worlds 4`, at 11,000, 460 and 140 hand-ins a second, watching and flooding:

| Road | Tags placed | Worst of 100 forks at 11,000, watching |
|---|---|---|
| Calls, fa74eb9 | 20.1 to 20.9% | 3.1 s |
| Frames; only a second try takes two ways, and only while trips take under nine beats | 20.2 to 20.9% | 4.4 s |
| **Frames** | 20.3 to 20.9% | 3.6 s |
| Frames without interim results, flooding at 11,000 | 36.2% | |

With 40 ms between nodes a calm trip takes ten beats, so the first version never doubled a try. Saving 256 repeats in place of 32 changed nothing.
