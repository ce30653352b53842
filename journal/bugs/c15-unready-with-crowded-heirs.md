# C15: removing a dead relay while all heirs are crowded keeps the others unready

**Found by** an independent test of custody under changes of the directory, on real processes. e42b60d has it too.

**How it showed.** Four or five relays with a `disk_budget` of 64 MiB each had 442 heads of 7 KB waiting for a crowd. One died and was removed. All others failed `/readyz` until crowds came. No head was lost, and hand-ins went on.

**Cause.** A custodian is unready until heirs have secured a removed relay's parcels. Crowded heirs only mix them and keep copies, and no reply says so.

**Fix.** Since [K68](k68-lying-heirs.md), a crowded heir itself gives the parcels to the first live relays after the owner. It is ready once as many have them as at an acknowledgement.
A time limit would have said ready without knowing that. A relay that starts also waits for its crowded neighbours' next round, or disks replaced in turn would count together.

**Tests.** `TestRelaysAreReadyAfterARemovalThoughAllHeirsAreCrowded`, which failed before, and `TestDisksReplacedAsSoonAsReadyKeepARemovedRelaysCrowdedEstate` (custody). The fix was not tried on real processes.
