# K44: a relay's memory and disk grew without bound

**Found by** an independent test under floods, and the docs' own limits.

**How it showed.** Heads far past the tip took the mix's pool of 24 MiB to 126 MiB. Unprovable heads sent to a witness were stored at every relay. With under three auditors a relay never folded.

**Cause.** Heads from custody bypassed the pool's bound, and every public head went to every node.

**Fix.** Since the redesign, every way into the pool takes from one bound, and a witness's unprovable heads stay at auditors. Shares that no heir can use are kept, but within the owner's share
or the pool for far owners, so they are bounded. The relays' [safes](k15-held-heads.md) have a bound too.

**What is left.** With one or two auditors, relays still keep every current head: about 6 GB a year for 14 logs at their budget, by calculation. A head may go only if its hashes stay on three nodes, so some relays must grow
with the logs whatever is done. They could keep the hashes alone, which is less; that was not built.

**Cost.** None beyond that of the redesign.

**Tests.** `TestNoFloodKeepsOutAForkOrAnotherClient` (mix), `TestAFloodOfWitnessCallsNeverReachesARelaysDisk` (sim) and `TestEachOwnerHasABoundedShareOfTheDisk` (custody). `TestARelayOfANetworkWithTwoAuditorsFoldsItsHeads` (sim) shows what is left.
