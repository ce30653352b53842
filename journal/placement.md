# Placement: drawn by the keeper, and written down

**Problem.** A node's place was a public hash of its name, so an applicant could search for a name beside any relay. Custody's odds assume that liars stand at random.
The directory also knew no zones or operators, and homes divide the ring into equal arcs, all of which shift when one auditor joins.

## Places

| Option | Outcome |
|---|---|
| A hash of the node's key | Keys are as easy to search as names. |
| A new public salt for each edition | Everyone moves each time. |
| Put a joiner where its zone is most missed | Best spread, but the applicant names the zone, and so the place. |
| A list of custodians for each relay | Grows with relays times key holders. Safes, pledges and feeds rely on neighbours being mutual. A rare zone would be in every list; on a ring each node is in equally many. |
| **One ring; the better of a few secret draws** | Chosen. |

A ring that grew from 3 to 400 relays in three zones, mean of 200 (`BenchmarkGrownRing`), beside what a false zone gains on a ring that is made for it:

| Draws | Most of one zone in any 9 | In any 27 | Chance of a chosen stretch, times |
|---|---|---|---|
| 1 | 7.4 | 15.8 | 1.01 |
| **2** | 5.7 | 12.6 | 1.88 |
| 4 | 5.0 | 11.4 | 3.38 |

The factor is for each liar, so it compounds among colluders. It is 1 while no honest node names a zone or operator. A first edition has nobody to stand beside, and spaces zones exactly: 3 of 9, and 9 of 27.
**A grown ring does not keep one zone under 11 of 27.** Custody must pass over a zone's surplus when it comes to count zones.

**Wrong guesses.**

- Only listed nodes need a place. `TestRemovingANodeMovesNoOther` failed: a removed relay's custodians find each other from its place. An edition remembers the last 128.
- The draw should depend on the name alone, so that leaving and rejoining gains nothing. But then every name that was ever listed is a ticket to a known place. It depends on the serial too.
  The cost is that each rejoining is a new draw, which only the keeper can refuse, and that `sign` needs the last edition. Without that it refuses.
- The source is the keeper's own text. It is made with `cat entry.toml >>`, so an applicant could append a `[places]` table. That counts only beside the top-level `placed`, which appended text cannot set.

**Stored editions** keep their places for good, since moving all at once can lose parcels. So a name that was searched for earlier keeps its gain; `sign` counts such relays.
Simulations and the rig set `Spec.Predictable`, which draws from the salt alone. Their rings are what they were, so each fault test still hits the nodes that it was written for.

**A keeper's old backup** was harmless while places followed from names. Now it draws anew for all who joined since. A folder that had lost its edition, signed until the nodes took it,
moved 9 of 17 real nodes with no warning. That run lost none of its 54 heads, but `sign` would have refused such a step. It cannot know the edition in use, so `push` now compares places with the node's.
Nodes do not check that themselves: one that has missed a few editions cannot tell it from nodes that left and joined again. So an edition that is copied into a node's folder is not checked.

## Shards

256 shards, dealt at first as equal arcs of the ring. That gives as many sets as nodes, and nearly the homes of today. Later, all shards with one set move together, and a set is split only when it is half again as large as an arc.
Rendezvous hashing needs no table, but gives almost every shard a set of its own and has no previous holders. More shards would even out 1,000 relays, which hold one or two each, at the price of a longer table. Neither was built.

Growing from 3 to 80 auditors in three zones, one an edition (`TestAJoinerMovesAtMostTwiceItsShareAndSetsStayFew`), in even shares:

| A node sheds above | A joiner moves, mean | At worst | Busiest node (with no zones) | Sets at 80 |
|---|---|---|---|---|
| 1.05 | 1.62 | 2.00 | 1.67 (1.26) | 90 |
| **1.25** | 1.32 | 1.99 | 1.67 (1.34) | 74 |
| 1.5 | 1.11 | 1.56 | 1.67 (1.56) | 73 |

The 1.67 is five auditors, one of them alone in its zone. Strict spread would give every shard to whoever claims a rare zone, so spread stops at 2 shares for an auditor and 1.25 for a relay.
A join among 1,000 relays takes 4 ms to place, or 280 ms with two zones, whose crowding cannot be mended.

## Keeping the table from clients

Released clients verify one signature over all that they get, and operators save `/v1/directory` as a node's first file. A second file would have to be pushed, spread and saved beside the first.
So an edition ends in its shards, and those carry a second signature over all that precedes them. Both forms are editions of format 1; the Go and JavaScript readers of d59e502 opened both.
With 480 nodes the whole has 130 kB and the short form 94 kB. Places stay in the short form, about 30 bytes a node, so that a node can start from it.

Former keys, the signing time and the default quorum are named fields now. Hand-overs stay comments, where released clients look for them.

## Losses

`sign` first listed every zone or operator with three nodes as a loss. It now [judges by the placement](large-editions.md#removing-many).
