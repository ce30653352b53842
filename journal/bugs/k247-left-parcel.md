# K247: one made-up parcel kept a relay unready after its next restart

**Found by** an independent test with one lying relay among 20.

**How it showed.** The liar entrusted each relay 2 KB with a future serial. After a restart, none got ready again.

**Cause.** Only a flag in memory told an entrusted parcel from a removed relay's. The parcel waited for an edition that never came.

**Fix.** Readiness no longer asks whose a parcel is, but whether it is [misplaced](k233-former-custodians.md), which a restart does not change. After an edition, a parcel stops counting
if all that is unsafe in it belongs to no log that the directory has ever listed. Such a parcel is not passed on either.

**What failed.** With the timeouts gone, a liar could spend its allowance of an heir's work, and hold readiness up until that refilled. A misplaced parcel now gets its first turn free,
and one that a fellow custodian waits for draws on a second allowance.

**Tests.** `TestAMadeUpEstateKeepsNoRelayUnready` and `TestAnOwnerThatHasSpentItsAllowanceKeepsNoRelayUnready` (custody) each fail without their part.

**Cost.** Two liars together can make an heir verify twice as much for one estate. They can also spend both allowances, which is [K301](k301-two-liars-delay-a-restart.md).
