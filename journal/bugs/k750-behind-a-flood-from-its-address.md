# K750: a fork waited behind a flood from its own address

**Fixed.**

**Found by** `two-cores/flood-replay`, which failed now and then when CPU was short. Its worst fork took 13 to 49 s for 10.

**Cause.** With enough CPU the road carries the whole flood of 2,000 heads a second, and nothing waits. With less, the flood's heads queue in the backlog, up to 15 s of them, and the rest as spare heads.
Each of a client's eight seats is served in order, and the flood filled all of them. So a fork from a flooder's address waited for all that the address had brought before.
In two runs, the forks over 10.3 s had all come from that address. Heads that the door read late came one by one, and all took the first seat, which is a lone fork's.

**Fix.** A bulk client's hand-ins of more than eight heads share one further seat, also if they are read late. Its ordinary hand-ins keep the eight. The seat follows from counts alone, so it shows nothing of a head. Admission is unchanged.

**Measured** on real processes, one run for each number. Steal is the part of the CPU that the host took.

| Code | Cores | Other load | Worst fork |
|---|---|---|---|
| before the recount of K170 | 5 | busy, 36% steal | 47 s |
| before the fix | 6 | busy | 48 s, 13 s |
| with the fix, but not for heads read late | 4 | busy | **10.4 s** |
| with the fix | 5 | busy, 17% steal | 6.5 s |
| with the fix | 5 | other tests on the same cores, 15% steal | **19 s**, though held within 9.9 s |
| with the fix | 5 | no steal | 2.6 s |
| with the fix | 3 | no steal | 8.0 s |

So the scenario can still fail on starved cores. A full road holds three seconds or more of a relay's heads, and every head waits behind those.
Why one held fork took 12 s more to be proven was not traced.

**Cost.** On a full road, a bulk client's large hand-ins get one turn in a round in place of eight, and so does a fork among them. After 30 s every second turn still goes to the oldest head.
A flood of small hand-ins still delays its own address. Nothing tells the two apart.

**Tests.** `TestAnOrdinaryHandInPassesAFloodFromItsOwnAddress` (backlog): 9,600 heads went first without the fix, and at most 16 may. `TestAHeadThatIsReadLateSaysHowManyCameWithIt` (intake).

**Wrong guess.** That the recount of [K170](k170-settled-without-copies.md) caused it. The code before that fails alike.
