# K750: a fork waited behind a flood from its own address

**Fixed.**

**Found by** `two-cores/flood-replay`, which failed now and then, and always when CPU was short. Its worst fork took 13 to 49 s for 10.

**Cause.** With enough CPU the road carries the whole flood of 2,000 heads a second, and nothing waits. With less, the flood's heads queue in the backlog, up to 15 s of them, and the rest as spare heads.
Each of a client's eight seats is served in order, and the flood filled all of them. So a fork from a flooder's address waited for all that the address had brought before.
Every fork over 10 s had come from that address. Heads that the door read late came one by one, and all took the first seat, which is a lone fork's.

**Fix.** A bulk client's hand-ins of more than eight heads share one further seat, also if they are read late. Its ordinary hand-ins keep the eight. The seat follows from counts alone, so it shows nothing of a head. Admission is unchanged.

**Measured**, on real processes, while the host took up to a third of the CPU:

| Code | Cores | Worst fork |
|---|---|---|
| before the fix | 6 | 48 s, 13 s |
| before the recount of K170 | 5 | 47 s |
| with the fix | 5 | 6.5 s |
| with the fix, but not for heads read late | 4 | 10.4 s |

What remains is mostly the trip itself: a full road holds about three seconds of a relay's heads, and every head waits behind those.

**Cost.** On a full road, a bulk client's large hand-ins get one turn in a round in place of eight, and so does a fork among them. After 30 s every second turn still goes to the oldest head.
A flood of small hand-ins still delays its own address. Nothing tells the two apart.

**Tests.** `TestAnOrdinaryHandInPassesAFloodFromItsOwnAddress` (backlog): 9,600 heads went first without the fix, and at most 16 may. `TestAHeadThatIsReadLateSaysHowManyCameWithIt` (intake).

**Wrong guess.** That the recount of [K170](k170-settled-without-copies.md) caused it. The code before that fails alike.
