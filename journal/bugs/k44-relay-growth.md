# K44: a relay's memory and disk grew without bound

**Found by** an independent test under floods, and the docs' own limits.

**How it showed.** Heads far past the tip took the mix's pool of 24 MiB to 126 MiB. Unprovable heads sent to a witness were stored at every relay. With under three auditors a relay never folded.

**Cause.** Heads from custody bypassed the pool's bound, and every public head went to every node.

**Fix.** Since the redesign, every way into the pool takes from one bound, and a witness's unprovable heads stay at auditors. Shares that no heir can use are kept, but within the owner's share
or the pool for far owners, so they are bounded. The relays' [safes](k15-held-heads.md) have a bound too.

With one or two auditors, settled heads now [get copies](q8-settled-heads.md) like old ones, and a relay drops a head that has them.

**What has no fix.** A head may go only if its proof stays on three nodes. So with under three auditors some relays must grow with the logs: those that make up the copies, one or two and f more.
Heads that an auditor of an earlier release has already folded get no copies, and stay at the relays.

**Cost.** Those relays keep a proof with each head: by estimate 16 GB a year for 14 logs at their budget, where every relay kept 6.

**Tests.** `TestNoFloodKeepsOutAForkOrAnotherClient` (mix), `TestAFloodOfWitnessCallsNeverReachesARelaysDisk` (sim) and `TestEachOwnerHasABoundedShareOfTheDisk` (custody). `TestARelayOfANetworkWithTwoAuditorsFoldsItsHeads` (sim).
