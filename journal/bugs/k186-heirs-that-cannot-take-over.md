# K186: a dead relay's heads wait while its heirs are too few or restart

**Partly fixed.** Known from the docs or the journal of a584703.

With four relays and only one up, an acknowledged fork is not out after ten minutes. It comes out once a second relay is back. Heads also waited for as long as all heirs restarted more often than once a lease.

**Cause.** With 4 to 6 relays it takes [two to open a parcel](../custody-escrow.md). A custodian counted an owner's silence from its own start.

**Fix of the second.** A custodian stores a silence from a third of a lease on, up to two thirds. So lives of over a third of a lease add up. `TestHeirsThatRestartOftenStillTakeOverFromADeadOwner` (custody) shows it.
It costs four syncs for each spell of silence. An owner that was overdue has a third of a lease to answer a custodian that is back.

**Why the first is open.** If one relay could open a parcel alone, one liar could read every pending head. An auditor would have to hold a share, which was not tried.

**Expected to fail:** `TestTheLastOfFourRelaysGetsAnAcknowledgedForkOut` (sim).
