# H2: auditors that were all restored from backups said "no forks"

**Found by** reading the rules for catching up, and shown in the simulation.

**How it showed.** A fork was proven after the backups were made. With the relays out of reach, the restored auditors said ready, and listed no fork.

**Cause.** An auditor was caught up once it had heard all the others and no disk was empty: whoever had proved a fork was among them. A backup forgets that.

**Fix.** That rule is gone. With no running auditor to vouch for it, an auditor needs its relays, as it already did with one auditor away.

**What has no fix.** An old consistent head is only at its homes. If all three go back to backups, it is lost, as with three lost disks.

**Cost.** Auditors that all start at once are not ready while more than half of their relays are away. They name the silent ones.

**Tests.** `TestAuditorsThatAreAllRestoredFromBackupsGiveNoAllClear` (sim). `TestAuditorsThatAllStartAgainNeedTheirRelays` (feed) replaces the test of the old rule.
