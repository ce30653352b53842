# The door and admission under overload (K71)

**Problem.** At ten times its network's capacity, the busiest relay acknowledged 4 of 192 hand-ins a second, and most clients got no answer.
A relay also acknowledged whatever its memory held, however slow its road.

All figures are single runs of `internal/rig/surge`. [The cases](overload-cases.md) have the full runs.

## The door

One relay of twelve gets 1,410 hand-ins a second for 30 s, ten times its capacity. All nodes share a core, on the old road.

| Version | Acknowledged, of the capacity | In seconds 15 to 25 of the burst | Others told in 1 s | Refuted forks |
|---|---|---|---|---|
| fa74eb9 | 0.65 | 13 a second | 2.5% | some never out |
| The queue goes by its own pace; nothing is sealed for a client that has left | 1.41 | 140, then 12 | 6.1% | some never out |
| Resets in place of `retry` while that queue is crowded | 0.63 | 10 | not measured: the tool took resets for silence | some never out |
| Also for a client that waited 500 ms in the kernel, and resets keep that going | 1.01 | 92 | 96.3% | 4.1 s |

**Wrong guess:** that refusing early would do. A `retry` on a new connection cost about 130 µs there, most of the relay's share of the core. So the queue stood in the kernel,
and the queue of checks, which I was watching, was short. To accept, peek and reset takes about 35 µs, two thirds of it in `close`.

- A reset without the peek is cheaper still, but would keep out conflicts. Over TLS that is all there is, so it is the last resort, after 3 s.
- A client that has closed its sending half looks like one that has left, and is owed an answer. The first byte of the answer tells them apart: it brings a reset or not.
- My first rule refused with 32 clients waiting for 50 ms. Near the capacity that said `retry` 31 times a second, against 12 before, and any pause of the machine would do it.
  Now it takes 128 clients, or 750 ms. On a very slow relay, those who are let in at the start of a burst therefore wait up to 4 s.

## A swamped door starved its own road

With a core of its own at 7,000 hand-ins a second, a relay's receipts fell to 0 and a refuted fork took 40 s. It then thought that it had no road, and went on acknowledging.
Paced work had 0.5 ms for each 10 ms of the door's checks. At 4,200 a second, on a smaller network:

| Change | Acknowledged | Receipts a second | Worst refuted fork |
|---|---|---|---|
| A paced slice grows with its wait, up to 10 ms | 2.24 | 1,500 to 1,600 | 5.9 s |
| The door's checks are paced too | 3.01 | 2,000 to 2,200 | 3.4 s |

## Admission

The rule is in docs/overload.md. What shaped it:

- Heads that got `retry` cannot share the line: two minutes at ten times the capacity would put 18 minutes of work ahead of acknowledged forks. So they are spare heads,
  and only as many are verified as can be out in ten minutes.
- At first the pace was measured only while the backlog had a queue. But 25,000 heads fitted on the road itself, and relays acknowledged six times the capacity for 30 s.
- My first fair share shrank with the free room. One address could still pass the limit between two crowds, or before any pace was known, and then everybody got `retry`.
  Now a heavy client's heads are marked, and count against no ordinary client.
- After an outage the backlog is far past the limit, and as few as 2% of hand-ins were acknowledged while it drained. Now a third of the pace is. That is tested in simulation only.

## Memory

One table divides the limit (`host/memory.go`). There are 930 connections, not 1,280, and closed connections may hold half as much of the message memories.
The widest flood in test/floods peaks at 210 MiB, from 213 to 231. The last share, for the store, mirrors and peers, is an estimate that nothing enforces as a sum.

**Tests.** `TestAClientThatLeftTheKernelsQueueCostsNoParcel`, `pace_test.go` and `porch_linux_test.go` (intake); `admission_test.go` (relay); `TestTheSharesOfMemoryAddUpToTheLimit` (host).
