# U1: the deposits of a dead relay were not copied again

**Found by** reading the fix of [K15](k15-held-heads.md), and shown in the simulation.

**How it showed.** A relay lost its disk and stayed down, but listed. Its unresolved and conflicting heads stayed at two relays for good, and further losses took those too.

**Cause.** A safe fetched its deposits only after a start or a new directory, and counted dead relays among the keepers.

**Fix.** A safe probes its neighbours on both sides, and refills when one has missed two probes. It then keeps the spots for which it is among the first 3+f live relays.
Neighbours after it count because one may have stood in for it. It also refills every six hours, for a loss that no probe saw.

**Cost.** Up to 6+2f probes every 11 s, mostly on custody's connections. After a death about eight relays page through their spots at the homes; unmeasured. The probe is the mix's, so 83d7ee1 answers it.
A stand-in keeps its copies until they are proven. A safe that is full takes none.

**Test.** `TestTheDepositsOfADeadRelayAreCopiedAgain` (sim).
