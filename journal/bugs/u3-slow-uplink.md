# U3: a relay that could answer but not send kept its heads from its heirs

**Found by** reading the fix of [K10](k10-lease-without-work.md), and shown in the simulation.

**How it showed.** A relay with 8,000 pending heads and a fork got an uplink of 5 KB/s or less. The fork was not out after ten minutes. With no outgoing call at all it was the same.

**Cause.** The relay synced its own disk, so it counted as working. Its renewals, or its answers to a custodian's detour, kept the lease.

**Fix.** An owner adds up the time in which enough custodians are in touch and its parcels still reach no honest one. From three minutes on it says that it is stalled. The fork above is now out in under three and a half.

A link that was just fast enough for the epochs kept the lease, and could then deliver nothing. At 50 KB/s, 499 of 500 heads of 20 KB were still in after ten minutes: the mix's brake never went below 32 heads, which no call could carry in time.
Now, on a road that brings neither receipts nor notices, it goes down to 64 KiB of heads. Heads of up to 2 KiB are braked as before. A lower floor for all would let a log that stalls tell relays apart by their delays.

**What was tried.** Counting only the custodians that answered a renewal missed the slowest links, where no renewal gets through. Their reminders count too.
Counting every short epoch would show a relay's heads to its heirs whenever too many others are down. Counting those with enough custodians in touch still blamed the owner for [one slow custodian](v5-slow-custodian.md). A shorter limit would let a spell of overload set heirs to work.

**Cost.** Heirs read the heads of such a relay. Clients get `retry` for up to half a minute after its link recovers. No message changes.
After an outage of the auditors, large heads start from a narrower brake.

**What is left.** A relay whose epochs get through keeps its lease, though its link may need over ten minutes for its backlog: at 45 KB/s, 270 to 640 of 1,000 such heads were still in by then, in 14 runs. Heads that conflict with its mirror go first.
Ending the lease for a long backlog would set heirs to work, and show them the heads, in every overload and outage of the auditors.

**Tests.** `TestARelayThatAnswersButCannotSendLosesItsLease` and `TestARelayWithTooFewCustodiansKeepsItsLease` (custody); `TestASlowUplinkKeepsNoForkFromTheAuditors` (sim, long);
`TestLargeHeadsBehindASlowUplinkGetOutInTenMinutes` (sim). `TestAFullBacklogBehindASlowUplinkGetsOutInTenMinutes` (sim) shows what is left, and is marked as expected to fail.

## On the new road

At first it was worse: 123 of the 500 heads and 306 of the 1,000 were still in after ten minutes. A frame of 512 KiB needs over 10 s there, which ends its stream as silent.
A link's first frame now ends at 64 KiB. That doubles while full frames leave within a beat, and halves for each half second that one takes. Both tests pass, and the mark is gone.
A link that cannot carry its backlog in ten minutes can still keep it too long. At 20 to 45 KB/s the rest came out all at once, in the fifth to the tenth minute, probably from heirs (one run at each of eight settings).
At 16 KB/s, 269 of 500 heads were still in after ten minutes.

## A trial that grows with the backlog

A long wait does not say whether the link or the road is slow. A parcel does, since it takes no road. So each epoch's first parcel is padded until its copies
are a 160th of the backlog. A link that cannot send those in 1.5 s needs over four minutes for the backlog, and the first fix then ends its lease.

| Option | Result, with 500 heads of 20 KB and three relays |
|---|---|
| No padding | 302 heads are late at 16 KB/s (one run) |
| Pad by all that is in custody | None is late at twelve rates from 8 to 42 KB/s. Rejected: parked heads, or an outage of the auditors, would cost a slow relay its lease for nothing |
| **Pad by the mix's heads, while the road works** | None is late at the same rates: one run each, and 30 at 16 KB/s |

**Cost.** A relay with a backlog sends up to 256 KiB more to each custodian in an epoch. That is not measured at full size.
The padding ends there, so a backlog above about 80 MB with three relays, or 330 MB with eight custodians, is tried as if it were that size. The default `disk_budget` admits less.
`TestHeirsCarryABacklogThatItsUplinkCannot` (sim) is the test.

**Allowed to fail,** for the cost in privacy, which showed in 20 of 20 runs at its 10 KB/s, and in 2 of 20 at 16: `TestAFloodOnASlowUplinkShowsNoPendingHeadToHeirs` (sim).
