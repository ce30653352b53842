# Streams, the runner and the backlog

**Problem.** [Flow control](road-flow-control.md) has no I/O. It needs an ordered stream for each link, something that beats and verifies, and a backlog that outgrows memory. These are built and tested. This entry is from before [the switch](road-switch.md), which changed the backlog.
The options below were weighed by reasoning, and only the chosen ones were built.

## Streams (`machine/peer`)

| Option | For | Against |
|---|---|---|
| Each message is a call | Works over every `Network` | Twice the frames, and order needs one call at a time or numbers |
| A connection for each stream | TCP does all the work | Twice the handshakes, sockets and TLS buffers |
| **More kinds of frame on the calls' connection** | An idle end takes 1.1 KB and no goroutine, beside its connection | A stream ends with its connection, also when a call stays unanswered for 10 s |

- A stream holds one message, and `Send` never waits. Its user asks `Ready` first, so a peer that does not read holds up only its own link.
- Frames are charged to the peer's share of bytes in both directions.
- Messages have no acknowledgements. After a send, or while an answer is owed, two quiet ticks of 2 s bring a ping and five end the stream. An idle one pings about once a minute.
- Ticks are the node's own, and none counts while it is not reading. The connection's deadlines for calls and writes still go by the clock, so a long pause can end a stream that way.
- Stream frames do not extend a call's 10 s. My first draft let them, and then a liar could have kept any call open with pongs.
- `peertest` runs the same code over a pipe, with delay, pauses, partitions and a bounded buffer.

## The runner (`shared/flow/runner`)

- A stream is opened when a head first draws its peer. So there is no list of links to keep, and no redialling when idle. A head waits for a first connection, but not for a peer that has failed.
- The two roads take turns at the cores, and each hop has its own room in a frame. With strict priority, replayed forks kept out 197 of 200 other heads for 15 s.
- Each hop chooses a head's next road by its own mirror, so a false claim of urgency lasts one hop.
- Receipts travel as bytes. Only the head's own relay decodes them.
- An offer's nonce is its number under a key that is drawn at each start, so no nonce is stored. The receipt names the hash of the head and the nonce, and its format is unchanged.
- A sender's share at a hop is never under 2 MiB, since one receipt with evidence can take 784 KiB. So `Memory` is a true bound only where it gives each peer that much.

CPU of both ends for a head through one link over TLS, in µs. `go test -run - -bench OneHop -benchtime 1x -cpu 1 ./internal/shared/flow/runner`, three runs of each in turn, on a heavily loaded machine.
It includes the standard library's check of each head, and a signature and its check for each beat's receipts.

| Heads a beat | `shared/hop` | The runner |
|---|---|---|
| 1 | 1,264, 1,160, 1,119 | 1,322, 1,417, 1,181 |
| 10 | 243, 231, 240 | 262, 261, 247 |
| 200 | 104, 103, 103 | 109, 108, 108 |

**The runner is 5 to 11% dearer on one link.** Its figure includes the source and a head's three other hops within the two nodes, and `hop`'s includes none of the mix. At 200 a beat, signatures are most of both.
So streams save no CPU by themselves. Any gain must come from the repeated work that they end, and that is not measured yet.

## The backlog (`relay/backlog`)

| Option | Against |
|---|---|
| A queue on the disk for each keyed hash of a client | That is derived from an address, and groups one client's heads |
| Keys ordered by a head's round | Constant memory, but the rounds still show which heads one client sent |
| Fixed buckets of clients in memory | With 4,096, a thousand flooders put a fifth of all clients behind a flood |
| **The disk in order of arrival, and the rounds in memory** | Memory grows with the heads, up to a limit of 4 million |

A client's latest round is in a sketch of 64 KiB for each log. By calculation, a thousand flooders share all three cells of 3% of other clients, and a hundred of 0.005%.
With two million heads on Pebble, a head takes 10 bytes of heap, 3 µs to add, 6 µs to take and remove, and 0.9 µs to find again at a start (one run, of one head repeated).

- After a restart nobody's client is known, so a fork that came after a flood waits behind it.
- Pending heads are in the clear on their own relay's disk, in each log's order of arrival. Today they are in its memory only. The threat model must say so once this is wired.
