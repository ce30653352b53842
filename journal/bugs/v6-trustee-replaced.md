# V6: the last of three relays could not open its copies once the auditor was replaced

**Found by** an independent test of the fixes of custody, on real processes. No release has this bug.

**How it showed.** Two of three relays and the only auditor went down for good, and were replaced. All nodes said ready. The two relays' forks were at no node, though the third had their parcels.

**Cause.** With the trustees of [K38](k38-reading-parcels.md), every other share was masked for a key that no longer existed.

**Fix.** The trustees are gone.

**Cost.** K38 is open again for three relays.

**Test.** `TestThreeRelaysAreReplacedAsSoonAsTheyAreReadyWithNoAuditorsHelp` (custody), in which the first auditor never returns.
