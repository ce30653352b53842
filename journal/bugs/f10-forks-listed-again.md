# F10: a wiped auditor listed a fork again, and dated it anew

**Found by** an independent test of the clients' tools.

**How it showed.** After each auditor had got an empty disk, ten forks were listed as 11 to 14 pieces, the further ones with the honest head first. While victims kept handing in, `first_seen` moved to the time of a wipe. Every piece was true.

**Cause.** On an empty disk, heads come back before the mirror. Two of one size were paired at once, though a piece against the forked one existed. And evidence that is made again before its record is back gets the present time; a node never fetches a key that it has.

**Fix.** Heads that were public before an auditor started are paired only once it is ready, or after 30 s (`judge/refill.go`). A new head never waits.

A fork must not wait for that, so its date is mended afterwards. The node [asks the others](k243-misdated-evidence.md#a-liar-could-still-backdate) for the pieces that it has got since its start.

**Limits.** The later date shows until then. It used to stay if no holder answered at once; the node now asks again until an auditor and half of its relays have. A restart before then used to keep it too, so the store notes since when dates are owed.
An honest head that is still unresolved after the wait is paired too, rightly: it may be a second fork.

**Cost.** Two old rivals that no auditor has paired wait for up to 30 s at one that has just started. Each piece that was made while catching up costs a call to each auditor.

**Tests.** `TestANewDiskListsNoForkAgain`, `TestEvidenceThatANewDiskMakesAgainKeepsItsDate` (sim).

For the restart: `TestAForkKeepsItsDateThoughTheNewDiskThatMadeItAgainRestarts` (sim).
For silent holders: `TestAForkGetsItsDateBackThoughNoHolderAnswersAtFirst` (sim), which blocks only the new method.

**Left.** A new disk that gets the forked head and then its honest rival, before the mirror and the evidence, lists the fork again. All auditors then count it twice.
`TestANewDiskThatWasCutOffCountsNoMoreForks` (sim) shows that, and is expected to fail. A mirror that was a minute late did not bring it about alone.
