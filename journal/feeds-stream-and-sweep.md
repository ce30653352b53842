# Feeds: a quick stream and a sure sweep

## The problem

The starting idea was one mechanism: stream several peers' feeds from a cursor, and try all other peers in turn every four
minutes. Working through its numbers before writing it showed three conflicts. None of the rejected options below was built,
so their figures are arithmetic.

1. **Backlog delays news.** A window holds about 1.7 million heads. A node that returns empty puts all of them on its own feed,
   and its followers must read through them to reach the next fork.
2. **The tour is not flat.** At 1.5 heads a second, a visit after 200 s finds 300 entries. With 480 nodes that is 720 duplicate
   entries a second for each node, about 230 KB/s. A first visit from position zero would read the whole window: 13 GB of keys
   alone for a full tour.
3. **A running hash cannot be checked after folding.** The entry under a cursor may be gone.

## Options

| Option | Why not |
|---|---|
| Several lanes, each with its own cursor | Three cursors for each peer, and an entry's lane differs between nodes. |
| Keys first and bodies on request, everywhere | One more round trip for each hop: 80 ms, three or four times, on the path that is timed. |
| Set reconciliation by digest | Sets always differ at both ends, by news and by folding, and nodes fold at different times. |
| 8-byte keys in lists | A log can find two heads with one key in 2^32 tries, and hide a fork behind a public head. |
| **A forgetful stream, and a sweep of keys** | Chosen. |

The stream sends bodies, has no stored cursor, and may skip. The sweep lists 33-byte keys from a stored cursor, and is the only
way that a backlog moves. Catching up, the tour, and repairing what the stream skipped then became one piece of code. The
tour still grows with the network, but by 33 bytes an entry and not 320.

A cursor is a position and the random name of the process's run. A restored disk lacks the later runs or has a run shorter,
which gives the exact point to resume from. It needs no entry to be present.

Settling is a direct question to the ring neighbours, not something read off their feeds. Reading it off would have needed a
stored count for each head and neighbour, and would have tied who follows whom to the ring.

## What went wrong

- The evidence list began after the key that it was given, and the first request gives zeros. An entry whose key was all zeros
  after its kind was skipped. No real key is, but the first test used one.
- The first idea for a node with no answering peer was to call it ready, since it must never wait for dead peers. But an
  auditor with an empty disk would then say "no forks". It now needs one peer, any peer, ready or not.
