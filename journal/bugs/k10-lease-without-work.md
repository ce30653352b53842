# K10: a relay that did no work kept its lease

**Found by** an independent test of the relay (`relay/stalled-disk`), and a simulation of a crash loop.

**How it showed.** A relay whose syncs hung kept its acknowledged fork from its heirs. So did one that restarted every few seconds, and one that could not fetch its parcels.

**Cause.** Every call renewed the lease.

**Fix.** A [hung disk now stops the node](k10-hung-disk.md). Beside that, a renewal says whether the owner is stalled: it has run for less than a lease, has synced no parcel for a lease,
or lacks parcels that this custodian has. After five leases of only such calls, the custodian lets the lease lapse and takes no client's parcel, until the owner works again.

**What was tried.** One flag for all custodians would let a liar that reports made-up names end the lease everywhere, and so show the heads to the heirs. Each custodian hears only of its own parcels.
The first version failed for a loop of clean stops, whose two minutes of leave outlasted the forfeit.

**Cost.** One field in a renewal. Heirs see the heads of a relay that is stalled for over a minute, though it lives. [U3](u3-slow-uplink.md) adds a relay that cannot send its parcels.

**Tests.** `TestARelayThatLivesButDoesNoWorkLosesItsLease`, `TestARelayThatWorksAgainHasItsLeaseBack` and `TestMadeUpNamesCostAnOwnerNeitherItsLeaseNorItsReadiness` (custody).
