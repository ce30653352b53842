# D5: after an upgrade from b7e22d2 with a holder down, healthy nodes stayed unready

**Found by** an independent test of the fix for [I3](i3-spares-ready-without-copies.md).

**How it showed.** Four relays and one auditor were upgraded, and one of the two relays that make up copies stayed down. The other gave 503 at `/readyz` and named the auditor, which was ready.
After a restart the auditor gave 503 too. Both ended when the relay returned, and no head was seen lost.

**Cause.** An upgraded auditor counts as restored while a holder is away, but writes its mark only once it has heard them all. Without the mark it told others that its disk was empty.
The fix for I3 had removed the time limit on a relay's wait.

**Fix** (`home/mend.go`). An upgraded auditor answers a relay as one that only restarted would. Other auditors get the same answer as before, since the store may be an old backup.
The restored relay then ends the auditor's own wait.

The auditor knew for one run only that it was upgraded, and after a restart took its disk for new. It now stores that fact until it writes its mark (`home/restore.go`).

**Cost.** A relay takes the word of an auditor on a backup from b7e22d2, as it does for any later backup. One key, which earlier releases ignore.

**Tests.** `TestARelayIsRestoredByAnUpgradedAuditorWhileAnotherHolderIsDown` and `TestAnUpgradedAuditorIsRestoredAfterARestartWhileAHolderIsDown` (home).
