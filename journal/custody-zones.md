# Custody: copies outside the owner's zone

**Problem.** An acknowledgement counted the first confirmations, and the nearest relays answer first. Losing a zone could take them all.
Only the owner's own zone or operator matters: an owner that survives opens its own copy.

| Option | Outcome |
|---|---|
| Leave the owner's zone out | Bears all liars. But each of two other zones then has enough shares to open a key, and nine relays that lose a zone acknowledge nothing. Not built. |
| **Require some confirmations from outside** | Chosen. One copy more than custodians may lie, and the threshold with a third of the lying holders to spare. |

An owner never requires more than another lost zone would leave, which also turns the rule off under three zones. Slots pass over its own zone where that has too many of the first places.

**Left open.** The 1% rule is not worked out for a lost zone and liars together. On an uneven ring, or under 80 relays, one zone or operator can have enough shares to open a key.

**Tests.** `TestAHeadSurvivesItsRelaysZoneOrOperator` and `TestAZoneThatIsCutOffAcknowledgesNothing` (custody) fail without it. It was not tried on real processes.

**Expected to fail,** for what is left of K69: `TestFivePercentOfRelaysOpenNoParcelWhereverTheyStand` (custody).
