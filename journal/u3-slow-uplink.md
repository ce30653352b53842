# U3: a relay that could answer but not send kept its heads from its heirs

**Found by** reading the fix of [K10](k10-lease-without-work.md), and shown in the simulation.

**How it showed.** A relay with 8,000 pending heads and a fork got an uplink of 5 KB/s or less. The fork was not out after ten minutes. With no outgoing call at all it was the same.

**Cause.** The relay synced its own disk, so it counted as working. Its renewals, or its answers to a custodian's detour, kept the lease.

**Fix.** An owner adds up the time in which enough custodians are in touch and its parcels still reach no honest one. From three minutes on it says that it is stalled. The fork above is now out in under three and a half.

**What was tried.** Counting only the custodians that answered a renewal missed the slowest links, where no renewal gets through. Their reminders count too.
Counting every short epoch would show a relay's heads to its heirs whenever too many others are down. Counting those with enough custodians in touch still blamed the owner for [one slow custodian](v5-slow-custodian.md). A shorter limit would let a spell of overload set heirs to work.

**Cost.** Heirs read the heads of such a relay. Clients get `retry` for up to half a minute after its link recovers. No message changes.
A link that is just fast enough for the epochs keeps the lease: at 10 KB/s the 8,000 heads took between 3 and over 10 minutes, and the fork 23 s.

**Tests.** `TestARelayThatAnswersButCannotSendLosesItsLease` and `TestARelayWithTooFewCustodiansKeepsItsLease` (custody); `TestASlowUplinkKeepsNoForkFromTheAuditors` (sim, long).
