# A grid of roads, and when to offer again

[The narrow waist](the-narrow-waist.md) replaced the grid. Its last commit, with the study of it, is 8f775043.

**Problem.** A carrier drew two exits for each step, to keep handshakes few. So heads of one carrier travelled together, and marked heads in the
same part named the carrier, and with it 16 relays. With rounds and that road, a flooding log that hears from all auditors places 39.2% of tags.
The method is in [mix-rounds.md](mix-rounds.md).

**Choice.** Every head needs an exit of its own, drawn from all relays, without a connection to each. A row and then a column does that. The same
attacker places 21.1%. A colluding exit still learns the row, so the width matters (`-columns`, 11,000/s, watching):

| row | connections out | placed | worst of 100, in 19 runs of 20 |
|---|---|---|---|
| 20 | 38 | 21.7% | 3.8 s |
| 58 | 63 | 20.9% | 3.7 s |
| **100** | 102 | 20.6% | 3.4 s |
| 200 | 200 | 20.2% | 3.4 s |
| 400, no carrier | 399 | 19.9% | 3.2 s |

A row of 100 is the narrowest with room under 21%. The exit is even only while all relays pass heads on: a carrier that drops them
closes one column to its row. That is the likely reason why all auditors together gain 0.3 points over one.

**Offering again.** About one road in twelve has a liar on it, and each further road shows the head's relay to one more carrier.

| 11,000/s, a log that stalls its tags for 3 s | worst of 100 | placed |
|---|---|---|
| one road, then two after the usual time of an answer; no notices | 6.2 s | 28.4% |
| **the same, with notices** | 3.1 s | 20.6% |
| two roads from the start, with notices | 2.5 s | 24.7% |

Without notices a relay cannot tell a slow log from a liar. A short wait lets the log multiply its tags' roads, and the network's load, by being slow. A long one
delays every dropped fork. The study's 6.2 s overstates that a little, since most of its heads are stalled tags. A notice ends the dilemma, and is verified
only if the receipt is late. Two roads from the start gain 0.6 s for four points, so not even urgent heads get them.

**Partitions.** Relays are only ever marked as down, by their own failure, so the draw stays even among the rest and no run of lost offers leads a relay to be its own
exit. Each failure sets off three probes. With 398 of 399 others silent, the last is known after 23 s. Heads flow at once after a heal, and the draw is whole again after 13 s.

**Open.** Windows have fixed sizes. When auditors are short of CPU for minutes, offers expire on the road and queue again, so some heads wait far longer than
the rest. `scenarios/partition.toml` did not drain in four runs on a shared machine with a load of 150 to 230, and we did not find out how much of that is the mix.
A window that shrinks with its losses might help. It would also put a busy relay's fork behind its whole backlog, so it needs measuring first.

A head costs its own relay's core 1.8 µs from hand-in to receipt, without network or signatures (`BenchmarkAHeadFromHandInToReceipt`).
