# K14: a rolling upgrade lost every fork

**Found by** an independent test of an upgrade across a change of the peer protocol.

**How it showed.** A new auditor among old ones said that it had caught up, with no forks.

**Cause.** A peer of another protocol looked dead, and dead peers were not waited for.

**Fix.** It was in the redesign: a handshake with the old protocol is finished far enough to prove who speaks it, and no auditor is caught up while its data may be
behind one. Since then, an upgraded auditor with no ready peer also [copies the relays' heads](k3-departed-publisher.md).

**Cost.** No new auditor is ready while an old one runs.

**Tests.** `TestANewAuditorAmongReleasedOnesGivesNoAllClear` and `TestAnUpgradeFromTheReleaseLosesNothing` (e2e), and
`TestNoAuditorIsCaughtUpWhileItsDataMayBeBehindAnotherProtocol` (feed). They are older than this note, and were not run against a build without the fix.
