# K191: an all-clear can be false

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

An auditor that is cut off with one relay stays ready and reports no fork, while the majority has proven one. So does an auditor on a new disk, if most auditors and relays have new disks and the rest are down. Its `problem` then speaks only of its pledge.

**Cause.** A running auditor [stays ready](../../docs/feeds.md#starting) while it reaches any peer, and a majority of empty relays counts as a new network.

**Expected to fail:** `TestAnAuditorThatReachesOnlyOneRelayGivesNoAllClear` (sim), `TestNewDisksGiveNoAllClearWhileTheNodesWithAForkAreSilent` (sim).
