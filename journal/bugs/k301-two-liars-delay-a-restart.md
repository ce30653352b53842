# K301: two liars could keep a restarted custodian unready for up to 20 minutes

**Found by** a reading of the fixes of [K231](k231-ready-before-the-heirs.md) and [K247](k247-left-parcel.md), and shown in the simulation.

**How it showed.** A lying owner lapsed three times with a full estate, while another liar said that it waited for those parcels. A custodian that lacked the last estate and then restarted stayed unready.

**Cause.** An estate had one second allowance for parcels that any fellow waits for, and the liars had spent it.

**Fix.** Each fellow that waits has its own. Without any bound, two liars could make an heir verify without end. A timeout, which was tried before, lost acknowledged heads.

**Test.** `TestTwoLiarsCannotSpendTheAllowanceThatARestartWaitsFor` (custody).

**Cost.** Each further liar can have a lying owner's heirs verify one more disk share in 20 minutes. Estates still take turns on one core.
