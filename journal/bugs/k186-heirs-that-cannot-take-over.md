# K186: a dead relay's heads wait while its heirs are too few or restart

**Partly fixed.** Known from the docs or the journal of a584703.

With four relays and only one up, an acknowledged fork is not out after ten minutes. It comes out once a second relay is back. Heads also waited for as long as all heirs restarted more often than once a lease.

**Cause.** With 4 to 6 relays it takes [two to open a parcel](../custody-escrow.md). A custodian counted an owner's silence from its own start.

**Fix of the second.** A custodian stores a silence from a third of a lease on, up to two thirds. So lives of over a third of a lease add up. `TestHeirsThatRestartOftenStillTakeOverFromADeadOwner` (custody) shows it.
It costs four syncs for each spell of silence. An owner that was overdue has a third of a lease to answer a custodian that is back.

**Why the first is open.** No fix keeps the rule that no custodian alone can read a parcel. This is by reasoning, and nothing was built.

| Option | Why not |
|---|---|
| The last relay opens the parcel after a long silence | It then has all that it needs on its own disk, and a liar need not wait. |
| Auditors get a share in escrow | One relay and one auditor could then read every pending head. Auditors are trusted with no secret, and one operator often runs both. |
| It takes a share from each of several auditors | The same, since all may tell what they see. The test's network has one. |

Three relays of four down are also more than the two crashes that the copies are made for, so the last may have none.

**Expected to fail:** `TestTheLastOfFourRelaysGetsAnAcknowledgedForkOut` (sim).
