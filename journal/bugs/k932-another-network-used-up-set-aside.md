# K932: another network's round used up the news that a head is set aside

**Partly fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** JavaScript clients of two networks share a storage. One adds a forked head, and the other's first round falsely calls it set aside (K743).
An edition then replaces the log's key. The head's own client resolved round after round, and never said that it cannot hand the head in.

**Cause.** The mark `told` is on the head, which is common to all networks. An edition cleared it only if the head opened under that edition.

**Fix.** It is also cleared if the head opened under the edition before, for then this network cannot have been the one that told.

**Still open.** If the other network's round comes between that edition and this network's next round, it tells of the head, and this one does not.
That takes an edition fetched by `add` or `refresh`. A mark for each network would mend it, and changes the stored state.

**Tests.** `TestAnotherNetworksRoundDoesNotUseUpTheNewsThatAHeadIsSetAside` (test/clients). `TestTheHeadsOwnNetworkTellsThatItIsSetAsideAfterAnother` is expected to fail.
