# B12: the pollen of a busy log missed its quorum

**Found by** reading, during the fix of [B11](b11-slow-poll-pollen.md), and then shown with real processes.

**How it showed.** An honest tiled log showed every poll another size. With 8 auditors, a quorum of 6 and the default `poll`, its pollen never moved in 71 s, and a client kept its head. So it was with 5 auditors, a quorum of 4 and a network `poll` of 10 s. With the default quorum it kept up.

**Cause.** Auditors poll in turn, and each cosigns the last three sizes that its mirror has, once in an interval. So a head got about three lines.

**First fix.** An auditor cosigns as many sizes as the quorum has members, at least three and at most eight, which is how many lines it keeps for a log. Cosignatures still never go back. Both cases then kept up with real processes.

**Cost.** None at the default quorum, which is at most 3. With a larger one, a busy log costs each auditor up to eight signatures in an interval instead of three, and relays fetch those lines.

**What that left.** Both need a log that signs several times in the network's `poll`. Clients keep their heads meanwhile, and still hand them in.

- With a quorum above 8, such a log's pollen can stand still. This was shown in the simulator only. Keep the quorum at 8 or less.
- Without tiles, an auditor can cosign a head only if it has linked it before it cosigns a larger one, so the pollen moves irregularly, at default settings too. With real processes and 20 heads a second, it paused for 6 to 12 s at times, and the client's head went within two rounds. In the simulator, where the log grows evenly, it paused for up to 9 intervals with 4 auditors, and for 39 of 40 with 3.

**Tried.** Auditors that follow each other's polls at every interval, which was built for B11. This table counts the intervals, of 40, in which the pollen of a simulated RFC 6962 log moved. The log signed ten times a second.

| Auditors, quorum | Before | Following |
|---|---|---|
| 3, 2 | 1 | 40 |
| 4, 3 | 22 | 22 |
| 8, 6 | 3 | 7, with the fix above |

That helps only the smallest network, and makes every polled head of every log cost each other auditor a call. It stayed out.

**Second fix: milestones** (`judge/milestones.go`). It replaces the first. A polled head's rank is the highest bit in which its size differs from the polled size before it.
In each round an auditor cosigns the two of highest rank since its last cosignature, and its newest. A head that outranks its neighbours is thus picked by all, whatever their phases.
Each auditor asks the log for the proofs of those two itself, and leaves half an interval for earlier polls' heads to arrive.

To pick the first head of each period would need clocks that agree, and two auditors can publish one head with two times. To pick by a hash would give gaps of any length. Neither was built.

In the simulation, a quorum of all 24 auditors kept the pollen of an RFC 6962 log moving. With real processes, 20 heads a second and a quorum of all 9 auditors, it moved 37 and 36 times in 80 s, with pauses of up to 4 s; at d59e502, 2 and 4 times, with pauses of 32 s.

It costs at most three signatures in a round at any quorum, a few more proofs in an interval for a busy log without tiles, and half an interval of the pollen's freshness.

**Tests.** `TestThePollenOfABusyLogGetsALargeQuorum`, `TestEveryAuditorCosignsTheSameHeadsOfABusyLog`, `TestThePollenOfABusyLogWithoutTilesKeepsMoving`, `TestThePollenOfABusyLogGetsAQuorumAboveEight` (sim).
