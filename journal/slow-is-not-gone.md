# Slow is not gone

**Problem.** Past its capacity the network made work for itself. Two of the loops, both found by reading, began with a late answer:

- A full share blocked a connection's reader, so leases, greetings and the pings of streams waited behind work. Timers in several packages then took the slow peer for a dead one, and began repairs.
- Custody sealed its backlog again at each epoch.

Each got a test that needs no quiet host, and the old code was run against it.

## Signs of life

A caller now waits for its share before it sends, so the reader stays free. Quick methods have a connection of their own.
`TestSignsOfLifePassAFullShare` (peer) fills a share with 400 calls that never end. A quick call and a stream's message still arrive.

| Rejected by reasoning | Why |
|---|---|
| Let the server read on, and queue the requests | Their bytes are then unbounded, or it must refuse them |
| A priority on the one connection | A frame of 4 MiB that has begun still goes first |
| Make greetings and leases quick too | A second connection for most pairs of nodes, and a lease's call writes to the disk. Once any reply is a sign of life, they need none. |
| Let the table ping slow peers | More calls just when there are too many. Late replies say the same for nothing. |

## The timers

| Where | Timer | It began | Now |
|---|---|---|---|
| custody | a renewal fails, 5 s | a hurried epoch, and the backlog resealed | **the table** |
| custody | a parcel is late, from 0.3 s | passing the custodian over | stays, and reports to the table |
| custody | the lease, 12 s | heirs | stays: it also asks for work, and the directory sets it |
| store | one call fails, 2 or 3 s | spare marks sent, and the clocks below and the editor's | **the table** |
| store | calls fail for 15 s | stand-ins | reads the table's silence, and keeps its 15 s |
| store | another node reports the loss, and one call fails | standing in | **the table** |
| store | a relay is asked last, 30 s | steering | stays: a liar can answer greetings and stall pushes |
| store | visits fail, 2 s | no more waiting for that holder | stays: it makes no work |
| road | a hop is mute, 2 s | steering | stays: it counts the node's own beats, and its ping no longer queues |
| feed | an auditor's polls fail, 5 s | tours by all nodes | **the table** |
| feed | other calls fail for 1.7 s, and no page came for 5 | the same | **the table** |
| feed | a poll has failed slowly, and 1.7 s more | the same | **the table** |
| feed | every poll has timed out | this node's tour | **the table** |

So seven of these thirteen are gone, and six are left. The table adds two: 5 s of silence, and three minutes of failures. Only the lease still begins a repair without the table.
The 20 and 30 s after which a node reports a `problem` or calls itself adrift judge the node itself, and were left alone.

`TestSlowNodesGetNoStandInsAndSetNobodyTouring` (sim) has 8 relays and 5 auditors. Calls to and from one auditor and two relays take 4 s, for two minutes.

| | Before, 3 runs | After, 10 runs |
|---|---|---|
| Visits by touring relays | 443 to 475 | 0 |
| Greetings that appoint a stand-in | 98 | 0 |

**Cost.** A dead auditor's spare marks leave 5 s later. A peer that sends replies and fails every call is repaired after three minutes, where it was after seconds. A hung disk does not stay in that state, since its node stops itself.

## Custody

One of 24 relays gets 50 heads a second for two minutes, and no receipt. In the last 90 s its custodians are slow. A cell has how often epochs sent each head to each custodian,
and the share of those 90 s' hand-ins that were acknowledged. Each column adds one cut, and has one run on the simulated clock. In 20 runs of the last column, the third row gave 2.0 to 2.8, and the ninth 1.1 to 1.7.

| Custodians take | Before | Copies count until gone | Waits follow the pace | Move back only to the steady; wait longer | Each substitute gets its time |
|---|---|---|---|---|---|
| no time | 1.0, 100% | 1.0, 100% | 1.0, 100% | 1.0, 100% | 1.0, 100% |
| 1 s, a third of them in turn | 1.4, 100% | 1.4, 100% | 1.4, 100% | 1.3, 100% | 1.3, 100% |
| 6 s, a third of them in turn | **18**, 100% | 2.2, 100% | 2.2, 100% | 2.0, 100% | 2.0, 100% |
| 1 s | 1.0, **2%** | 1.0, 2% | 1.0, 100% | 1.0, 100% | 1.0, 100% |
| 2 s | 1.1, **0%** | 1.1, 0% | 1.1, 97% | 1.1, 97% | 1.1, 97% |
| 4.5 s | **9.5**, 0% | 8.5, 0% | 1.1, 0% | 1.1, 0% | 1.1, 0% |
| 6 s | **11.5**, 0% | 8.5, 0% | 1.2, 0% | 1.4, 0% | 1.3, 0% |
| 0 to 2 s | 5.3, 16% | not run | 3.9, 66% | 1.9, 94% | 1.4, 93% |
| 1 to 3 s | 2.9, 0% | not run | 1.6, 92% | 2.0, 98% | 1.4, 98% |
| 2 to 8 s | **26**, 0% | not run | 9.9, 0% | 2.8, 0% | 1.9, 1% |

The fourth column's waits are four usual delays, and the third's two. No hand-in waits for over 4 s, since clients leave after 5.
`TestSlowCustodiansNeitherMoveABacklogNorStopAcknowledgements` (custody) keeps four of the rows. Quorums, shares, heirs and the life of a key are unchanged.

**A cliff that nobody had listed.** With flights of one second, a parcel waited 0.4 s for its turn and up to 0.25 for a beat, and so missed its 1.5 s. It became durable all the same, and its clients took their heads to three more relays.

**Cost.** When custodians turn from slow to silent, `retry` takes 4 s and not 1.5. A relay can stay unready for a lease longer after slow custodians have recovered.

**Wrong guesses.**

- That late receipts alone make custody reseal. They do not: the first row. Large parcels already stayed, and it takes slow custodians too.
- That a steady overload would show these loops. With 24 relays and 6 auditors on four cores at twice their capacity, the old code failed none of 7,773 parcels in one run, and its epochs took 4% of the busiest relay's CPU. So the walk over waiting heads was left as it is.
- That a slow custodian need not count as down for anything. A wiped owner on a narrow link then went on fetching from it, and starved the pieces that were given back: K85's test failed in 2 runs of 12. Such a custodian is still not fetched from.

## On real processes

These cuts showed no gain when every node was starved alike. 24 relays and 6 auditors got 400 hand-ins a second for 50 s on four cores. For 25 s of that, busy loops left them about a tenth of the cores.

| Without the table and custody's cuts; with them | Acknowledged | Within 2 s | Parcels that failed |
|---|---|---|---|
| Before the door's and the homes' loops were cut | 93%; **78%** | 33%; 25% | 514; 446 |
| After | 99.95%; 100% | 50%; 52% | 453; 203 |
| After, again | 99.94%; 99.89% | 48%; 48% | 466; 369 |

In the first pair the rig was up to half a second late in the worse run, and 50 ms in the other. That pair was not repeated with a report, so a cost of the longer wait at the old door is not ruled out.
In all of them about half of the hand-ins got no answer at all from their first relay, and no lease lapsed. The simulation agrees: after 30 s on an eighth of each core, relays recover in the same time with and without.
So the cuts are for peers that are slower than their callers. The other loops decide what happens when all are short of CPU.

## The lease stays a call of its own

The heartbeat was to renew it. But a beat goes to seven neighbours, and only from relays that have clients, while a lease is held with up to 22. And the renewal also frees parcels and lists what the custodian holds.
Each epoch's share already stands in for every other renewal, so one call for each holder in 6 s is left, and freeing needs that one. A lease in the heartbeat would have deleted nothing.

## Left

- An owner takes custodians that are all slower than 1.5 s for its own slow uplink. After four minutes of that it loses its lease, and its heirs add work.
- A peer whose first late answer takes over 5 s, with nothing else on the way, is gone until that answer comes.
- After a simulated overload (`-surge-on long-slices -surge 2x60,0.67x40`), greetings and pulls took 31% of a relay's CPU for the 40 s that were left. Acknowledgements and receipts did not suffer. A trace found no lost holder.
  Relays were handing back the copies that they had taken for slow ones. By reading, two that each have the other's copies wake each other's link every 50 ms. [One such wake-up a second](the-sparse-road.md#handing-records-back) has since cut most of that.
- Ten silent seconds still end a connection, by the real clock.
