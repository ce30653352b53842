# K64: filled crowds, colluding first hops and rare heads

**Found by** the threat model.

**How it showed.** 49 addresses of one party make a crowd around a victim. A colluding first hop learns a head's relay. Relays that compare notes can link a client by a head that only it holds.

**What was tried.** [Rounds](../mix-rounds.md) raised the price of the first: while a large network has rounds, a filled crowd flushes nothing, and a round hides the relay. It cannot be ended. A relay sees only requests, and 49 from one party
can be the same, byte for byte, as 49 from strangers. Telling them apart takes accounts, which would be a tracking feed themselves.
Any rule that releases for the strangers, as promise 2 requires, therefore releases for the party. A build that asked for 50 networks in place of ten failed the marked test just the same: it only raises the rent.

The [blind hop](../mix-blind-hop.md) was built in the study, and takes the share of tags placed from 20.6% to 15.8%. But its carrier passes on heads that it cannot verify, which breaks the fifth promise.

A victim must show its head to several relays, since [any one may drop it](k66-acknowledge-and-drop.md), and each must read it to verify it. So they can always recognise it.

**What is left.** All three, as [the mix's limits](../../docs/mix.md#limits) say.

**Tests.** `TestOnePartysAddressesMakeNoCrowdAroundAVictim` (mix) shows the first. `TestFillingOneCrowdFlushesNothingWhileThereAreRounds` holds what rounds gain. `internal/rig/mixstudy` measures the second.
