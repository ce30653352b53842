# Y6: with full safes and two dead relays, adding a relay made all unready

**Found by** an independent test of the latest fixes, on real processes.

**How it showed.** The safes of five relays had overflowed, and two relays died. The keeper added one, and all four live relays failed `/readyz` for the 100 s watched.

**Cause.** With two silent neighbours a safe assumed, as for a [new disk](v3-safe-refill.md), that no keeper of an arc might be left. It then wanted all the homes' heads to fit in a sixth of its room.

**Fix.** If relays have only joined, two at most, and a deposit has as many keepers as before, a filled safe has lost no keeper but the silent ones. While those are fewer than a deposit's keepers, it is enough that the homes answer.

**What is left.** The relay that joins stays unready, like any new disk, until the dead ones return or leave, or the heads are proven. So do the others after a removal, or a join that raises f.

**What failed.** A second rule let a new disk be ready on the homes' word, if fewer neighbours were silent than a deposit has keepers, and one that gave was filled. The relay that joins was then ready.
But an empty disk does not say whether its relay has joined or was wiped. In a simulation of five relays with full safes, two that were side by side died and the next was wiped.
It said ready while it lacked a deposit that no live relay had: the homes cannot tell which heads were deposited, and the others had taken the room. Without the rule it is unready, so the rule stays out.

After a removal, unready can be the only true answer. With two dead relays and the next one removed, a deposit had lost all three keepers, and its new keeper lacked it, though the homes answered.
A full safe cannot tell that from the case in which it lacks nothing. The relay that joins could be told apart, if its neighbours said that relays have only joined.
That needs a new message between relays, and was not built. Nor was anything for a join that raises f.

**Cost.** None known.

**Test.** `TestAJoinBesideTwoDeadRelaysLeavesFullSafesReady` (sim). Its last step, that the new relay is ready, is expected to fail.

## Fixed by the one store

The cause was that homes could not tell which heads were deposited. Now a head without a proof goes to its relays first, and to no home if they refuse it; it is public and in custody anyway.
So a home has what the relays have, and can vouch for a new one. The test has lost its mark.
