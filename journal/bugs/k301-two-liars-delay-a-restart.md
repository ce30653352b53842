# K301: two liars can keep a restarted custodian unready for up to 20 minutes

**Open. Found by** a reading of the fixes of [K231](k231-ready-before-the-heirs.md) and [K247](k247-left-parcel.md), and shown in the simulation.

**How it shows.** A lying owner lapses three times with a full estate, while another liar says that it waits for those parcels. A custodian that lacks the last estate and then restarts stays unready.
It takes hand-ins, and nothing is lost. The 20 minutes are the allowance's time to refill, and are not measured.

**Cause.** The heirs have no allowance left to open that estate, and the wait for heirs no longer ends at 138 s.

**What was tried.** A second allowance for parcels that a fellow waits for stops one liar. Without any bound, two could make an heir verify without end. The timeout lost acknowledged heads, which is worse.
Still to try: charge the second allowance to the fellow that asks.

**Test.** `TestTwoLiarsCannotSpendTheAllowanceThatARestartWaitsFor` (custody) is expected to fail. It uses nine relays for speed; two liars are 5% from 40.
