# K11: a wiped relay on a slow link never got its heads back

**Found by** an independent test of the relay (`relay/slow-link`).

**How it showed.** On 4 Mbit/s, a relay with an empty disk said ready, lacked its 5,000 heads, and kept them from its heirs. After the redesign they came out by chance, after 130 s.

**Cause.** It asked all custodians at once for much the same parcels. The replies shared the link, so each came too late and was thrown away.

**Fix.** One custodian is asked at a time, for up to 10 s. Requests start with one parcel and grow while replies are quick. Renewals go on beside them.
`/readyz` waits until the parcels are back and sealed again. A relay that cannot get them [loses its lease](k10-lease-without-work.md). The script's heads now come out in under 20 s.

**What was tried.** Readiness cannot wait for every custodian, since a liar can report names without end. It waits for all but f of those that report unknown parcels.

**Cost.** Recovery takes a few more round trips, and a custodian that stalls delays the others by 10 s a turn. A wiped relay is ready later.

**Tests.** `TestAWipedOwnerOnASlowLinkIsReadyOnlyWithAllItsHeads` (custody).
