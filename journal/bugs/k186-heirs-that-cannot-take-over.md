# K186: a dead relay's heads wait while its heirs are too few or restart

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

With four relays and only one up, an acknowledged fork is not out after ten minutes. It comes out once a second relay is back. Heads also wait for as long as all heirs restart more often than once a lease.

**Cause.** With 4 to 6 relays it takes [two to open a parcel](../custody-escrow.md). A custodian counts an owner's silence from its own start.

**Expected to fail:** `TestTheLastOfFourRelaysGetsAnAcknowledgedForkOut` (sim), `TestHeirsThatRestartOftenStillTakeOverFromADeadOwner` (custody).
