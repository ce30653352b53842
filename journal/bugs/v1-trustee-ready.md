# V1: replacing three relays by the guide lost acknowledged forks

**Found by** an independent test of the fixes of custody, on real processes. No release has this bug.

**How it showed.** One edition replaced two of three relays, all said ready, and the next replaced the third. The forks of the first two were then at no node.
It took an auditor that was down while another joined, or only a third relay that still ran 83d7ee1.

**Cause.** The trustees of [K38](k38-reading-parcels.md). The last custodian needed an auditor's share. It gave a parcel up as unusable, and said ready, once any auditor had answered without one. An 83d7ee1 custodian asked none.

**Fix.** The trustees are gone. With three relays one custodian's share opens a parcel again.

**Cost.** K38 is open again for three relays.

**Test.** `TestThreeRelaysAreReplacedAsSoonAsTheyAreReadyWithNoAuditorsHelp` (custody). The case with 83d7ee1 has no test of its own: there too the last custodian gets no auditor's share.
