# K230: large parcels stayed with their old custodians

**Found by** an independent test of a relay's core, on real processes.

**How it showed.** Two zones joined a network of one, and all nodes said ready. The first zone, which `directory show` did not list, was lost, and with it 61 of 61 acknowledged heads.

**Cause.** A parcel of 16 KiB or more stays while it is whole, and was judged by the quorum under which it was sealed. Only a removal unsettled it.
The same mistake had a second form: a parcel that had walked past new relays before they started never moved to them.

**Fix.** One rule replaces those for removals and escrow. A **layout** is the hash of the relays' order, keys, zones, operators and leaving marks. A parcel counts only under the layout that it
was sealed for, and its owner is unready until it is sealed again. So is one that counts on substitutes while the usual relays answer.

**What was weighed.** Comparing only an owner's own holders would reseal less. It needs a case for each way in which a quorum can change, and a missed case is what this bug was.

**Tests.** `TestALargeParcelFollowsNewZones` and `TestALargeParcelMovesToCustodiansThatStartLate` (custody) fail without the fix.

**Cost.** Each edition that changes a relay makes every relay rewrite its backlog once, and say 503 meanwhile, though it takes hand-ins. In a small simulated network that is under 4 s. It is not measured at scale.
