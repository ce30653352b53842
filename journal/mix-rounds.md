# Rounds of the whole network

**Problem.** Crowds were local: a relay's own 50 clients, or 4 of its 16 senders, and then a random hold. Quiet relays were slow
(222 s at 140 hand-ins/s on real processes), and 49 requests from one /26 flushed a relay 0.7 s later.

**Method.** `internal/rig/mixstudy`: 400 relays, Zipf(1), 20 colluders that drop everything, 8 worlds, about 30,000 forks and 160,000
tags for each figure, half of the tags for training. Sampling error is about 0.15 points. "Worst" is the median over runs of the worst of 100
forks, with 40 ms between nodes and an assumed second from the first auditor to all. Popularity places 15.6%. The attacker came first:

- `watch` knows the time of each hand-in, and all that its relays and auditors see.
- `sweep` also fills one relay's crowd each step, keeps 32 marked heads at every relay, and has its relays claim crowds without end.
- `flood` fills every relay's crowd each second.

The first design is a model in the study (`-crowds local -roads ring -tellers 80 -stall 0`, since every auditor saw each publisher).
It gives 73 s and 201 s where the old core gave 70 s and 203 s, and 22.0% where that gave 21.5%.

| worst; placed | 11,000/s | 460/s | 140/s |
|---|---|---|---|
| first design, watch | 4.7 s; 21.9% | 73 s; 22.1% | 201 s; 22.0% |
| sweep | 36.7% | 25.4% | 23.8% |
| flood | 37.0% | 35.9% | 35.7% |
| **rounds and the grid**, one auditor, watch | 3.1 s; 20.6% | 19 s; 20.6% | 57 s; 20.4% |
| sweep | 20.5% | 20.5% | 20.6% |
| flood | 20.7% | 20.6% | 20.8% |
| flood, all 80 auditors tell | 21.0% | | 21.1% |

Each change by itself, at 140/s with one auditor: the [grid](mix-grid.md) alone gives 202 s, and 21.4% or with a sweep 22.2%. Rounds alone give
57 s, and 22.1% or with a flood 22.3% (39.2% if all auditors tell). So rounds bring the time, and it takes both to get under 21%.

We expected the sweep to be the strong attack on the first design. Its hold blurred that well. Marked heads were what broke it.

**What counts for a round.** The model that suggested rounds let a quarter of all relays report a crowd since the head came (26 s and 85 s).
There a crowd may straddle rounds, so 49 of its clients may have left already. We count only clients whose heads are still held,
and ask for as few relays as is safe. Then one honest relay's 50 clients really leave in each batch.

| crowds needed, of 400 | 460/s | 140/s |
|---|---|---|
| 41 | 32 s | 103 s |
| 26 | 22 s | 67 s |
| **22** | 19 s | 57 s |

A wider margin over the 20 liars buys little, because 50 addresses can fill any number of honest relays. Networks of 4 to 6 relays now need two crowds, not one.

**Who counts.** These were rejected by argument, not built. Relays that tell all relays need 160,000 connections at the peak. Signed reports that
relays gossip let liars show a full set to one relay only, and so flush it. Every auditor counting for itself splits rounds by a step. One gatherer with no
state and no election has none of these faults. In the tests, losing it costs 0.5 s after a crash and 7 s after a pause.

Auditors at first forwarded each relay's waiting question. A peer may have only 256 calls open, so with few auditors that would have blocked
their connections. Each now asks once for all its relays.

A review found that reports had no date. A liar could keep back a signed one, and replay it minutes after its crowd had left. A report now says until when
its relay holds the crowd, by the gatherer's own clock as the relay last heard it. Delay can only make that earlier.

**The lull.** A lone crowd must get out of a partition, yet must not be a way to flush a relay. So it waits until rounds have stopped. With 180 s, rounds
at 25/s were longer than the lull: 370 s, and 24.6% placed. With 360 s it is 310 s and 20.8%; at 20/s 394 s, and at 15/s 589 s and 21.9%.
Liars could also cut a round into slivers with one head each, by claiming that their crowds left long ago. Such claims now count only after a lull.

Small networks keep a short lull, so that a trial with 50 clients works at once. That costs privacy in light traffic: 48.8% against 34.1% at
12 relays and 20 hand-ins/s, and 39.4% at 330/s. At 40 relays and 14/s it is 28.0% against 24.2%.

After a lull, crowds that have left still count for earlier heads, as in the first design, so such a batch may hold one head. Without that, a quiet relay of a
small network would never get out on its neighbours' crowds. It is a stated limit.

On real processes (60 relays, 6 auditors, 21 hand-ins/s, which needs as long for a round as 400 relays at 140/s), the worst of 96 forks took 49 s with three
silent liars (61 s in a run before reports had dates), and 28 s to be held when they claimed crowds.

**Spread.** Where rounds have been closing on crowds from ten networks, the next must too. Honest traffic pays nothing, and a test with one range of
addresses never starts the rule. Networks are counted apart from clients, so a flood from one range cannot spoil an honest crowd's spread. The attacker
needed a /26 and one relay. It now needs 50 addresses in ten /16s and 22 relays, or two beside its 20 liars, and gets a round that tells it no relay.
Renting those addresses is still cheap.
