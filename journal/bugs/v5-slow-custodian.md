# V5: one slow custodian ended the leases of healthy relays

**Found by** an independent test of the fixes of custody, on real processes. No release has this bug.

**How it showed.** One of three relays took 2 s for each sync. After four minutes all three leases had lapsed, and each relay read its neighbour's pending heads.

**Cause.** The fix of [U3](u3-slow-uplink.md) blamed an owner for every short epoch while enough custodians renewed its lease, even if the fault was a custodian's.

**Fix.** An epoch counts against its owner only if one of its parcels reached fewer than f+1 custodians. One would not do: a liar could confirm what it never got, and so keep a choked owner's lease.

**Cost.** An epoch that cannot make its copies now waits, for up to 1.5 s, to learn how far its parcels came. Clients' parcels do not. A relay whose own disk is that slow, or all of whose custodians are, still loses its lease. Hand-ins still got `retry` for 33 s after the disk had recovered.

**Test.** `TestACustodianThatTakesNoParcelEndsNoOtherRelaysLease` (custody).
