# K44: unprovable heads sent to a witness were stored at every relay

**Found by** a run under load. This is only that part of K44.

**How it showed.** 17,000 signed heads with no proof, sent to `/add-checkpoint`, stayed on every relay's disk.

**Cause.** Every public head went to every node.

**Fix.** The redesign keeps unresolved heads off relays. A log without a url could still put its budget of refused heads there each hour. Refused heads now go only to auditors.

**Cost.** None known.

**Tests.** `TestAFloodOfWitnessCallsNeverReachesARelaysDisk` (sim), `TestRefusedHeadsOfALogWithoutAURLStayOffRelays` (witness).
