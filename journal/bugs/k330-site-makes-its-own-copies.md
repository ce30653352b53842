# K330: a site that cannot call out goes on acknowledging

**Found** in the simulation while fixing [K250](k250-no-way-out.md), and then shown on real processes. **Partly fixed.**

**Problem.** Three of six relays, with no zones, could call only each other, and all could call them. A fork that one acknowledged *after* the cut was at no auditor after 620 s.

**Cause.** The site makes all copies itself, so no heir outside has the head. The road and custody sent only over connections that the sender had opened.

**Fix.** A key holder with a way out calls each of its owners that has fallen silent. An owner that has given its lease up for being walled in says so.
Its usual custodians then fetch its parcels with their keys (`custody.rescue`), and inherit them as a bequest. The owner frees nothing on their word.

**Failed.** Saying `retry` once walled in leaves the heads from before that is known, so it was not built. The first version went by the reminders for parcels that a custodian holds. Heirs on new disks hold none, and the fork stayed in.

**Test.** `TestAForkThatASiteAcknowledgesWhileItCannotCallOutGetsOut` (sim), and `TestAnHeirRescuesABacklogOfManyMessages` and `TestOnlyTheHeirsOfARelayThatIsWalledInGetItsKeys` (custody).
On real processes the fork was out 185 s after its hand-in.

**Cost.** One peer method and one field. Each key holder calls a silent owner every 22 s. While a relay is walled in, its heirs fetch its newest parcels as often.

**Left.** The site has so many of a relay's key holders that fewer than make a key are outside. To take the word of fewer would let one liar have a relay's heads in any outage.
`TestAForkGetsOutOfASiteThatHasAllRelaysButOne` (sim) is expected to fail.
