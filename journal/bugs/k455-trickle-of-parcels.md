# K455: a liar's trickle of parcels kept a restarted custodian unready

**Found by** an independent test of the fixes in custody, with one lying relay among 20. [K231's fix](k231-ready-before-the-heirs.md) caused it, and no release had it.

**How it showed.** The liar let its lease lapse, and went on storing parcels at five custodians. The sixth restarted, and still waited for their heirs after 420 s.

**Cause.** Each fellow always had a parcel that it had not yet inherited, and the wait has no timeout.

**Fix.** A fellow does not count a parcel that came well after the asker's start. The asker cannot have lost that one.

**Test.** `TestALapsedOwnersNewParcelsHoldUpNoRestart` (custody) fails without the fix. At first it passed, because the fellows' rounds were in step.

**Cost.** 24 bytes of memory for each parcel held.
