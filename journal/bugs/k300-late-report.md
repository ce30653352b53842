# K300: a new disk said ready before its custodian's late report

**Found by** reading each wait behind `/readyz`, after an independent test once saw 350 heads on no disk, with one of three relays crashed and two replaced.
That run left no script, so it is not known whether this was its cause. [K231](k231-ready-before-the-heirs.md) and [K233](k233-former-custodians.md) could also end so.

**How it showed.** In the simulation, the last custodian's report reached a new disk 36 s late. Both said ready while only the custodian had the heads.

**Cause.** An owner gave its custodians 1.5 s to report, and then called its recovery finished for good.

**Fix.** The owner is unready while more custodians than may lie have yet to report, unless they have never answered at all. A custodian's first report reopens the recovery, however late it comes.

**Tests.** `TestANewDiskWaitsForItsParcelsThoughTheirReportIsLate` (custody) fails without the fix. `TestTwoOfThreeRelaysGetNewDisksAtAnyMomentAfterTheThirdCrashed` was my first guess, and passed before it too.

**Cost.** A start beside more hung custodians than may lie can take up to 5 s longer.
