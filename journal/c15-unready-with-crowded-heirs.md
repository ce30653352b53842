# C15: removing a dead relay while all heirs are crowded keeps the others unready

**Found by** an independent test of custody under changes of the directory, on real processes. e42b60d has it too.

**How it showed.** Four or five relays with a `disk_budget` of 64 MiB each had 442 heads of 7 KB waiting for a crowd. One died and was removed. All others failed `/readyz` until crowds came. No head was lost, and hand-ins went on.

**Cause.** A custodian is unready until heirs have secured a removed relay's parcels. Crowded heirs only mix them and keep copies, and no reply says so.

**Open: no fix was built, for lack of time.** Ready tells the keeper that another relay may go. A time limit would say so without knowing that the lost copies are replaced.
A sound fix needs a new state in the heirs' reply, which custodians count, and which earlier releases neither send nor read.

**Test.** `TestRelaysAreReadyAfterARemovalThoughAllHeirsAreCrowded` (custody) is expected to fail. It also checks that no head is lost, and that all are ready once the heads are safe.
