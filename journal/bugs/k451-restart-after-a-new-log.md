# K451: after an edition that only added a log, a restart waited for a dead relay

**Found by** an independent test of the fixes in custody, on real processes. [K230's fix](k230-large-parcels-stay.md) caused it, and no release had it.

**How it showed.** One of three relays was dead. Another had a pending head, got the edition, restarted, and stayed unready.

**Cause.** Of a parcel from an earlier life the owner knew only the serial, so any edition made it outdated. Short of relays, no epoch could replace it.

**Fix.** The last 8 of a lock's 24 bytes of salt now name the layout. Older parcels open as before, and go by their serial. A record in the store would not have helped a new disk.

**Test.** `TestAnEditionThatChangesNoRelayHoldsUpNoRestart` (custody) fails without the fix.

**Cost.** The salt has 128 random bits, not 192.
