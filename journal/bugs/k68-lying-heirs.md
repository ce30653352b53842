# K68: three lying heirs made custodians delete a fork

**How it showed.** Three of 60 relays lied, and stood next after a relay that died as it acknowledged a fork. No auditor ever got it.
Custodians deleted on the word of f+1 heirs, and f was 2 at any size.

| Option | Outcome |
|---|---|
| More heirs must confirm | Five at 400 relays and six at 1,000 keep the risk under 0.1% of networks, by calculation. Beyond the rule they still delete, and about twice as many relays must see the heads when liars stay silent. |
| Heirs show auditors' receipts | A custodian cannot tell that receipts cover a parcel unless it opens it. Then it needs no heir. |
| Only the owner frees | A dead owner's parcels would stay for good, and get no new copies. |
| **Each custodian is the heir of its own copy** | Chosen. It deletes when it has itself seen the heads safe, or sealed in its own custody. |

That removed the choice of heirs, their four states, the votes, and the widening to further heirs.

**What it costs.** After a lapse 6 to 9 relays see the pending heads, where 2 or 3 did. One of them lies with a chance of 32 to 37%, against 11 to 15%.
Each offers the heads and seals them again, so an estate is about three times the work. It is also no longer divided among heirs: past a quarter of a disk share, it is only mixed and kept.

**Crowded heirs** pass parcels on with their keys, so that lost copies are replaced. The first version passed on anything. A test then showed one liar's made-up estate
filling an honest owner's room at another relay. Now a parcel goes further only if it came from its owner, or more relays than may lie have offered it.

**Wrong guesses.** Key holders find a lapse up to a beat apart, so one request in the first round left an heir past its four seconds; it now asks twice.
And an heir that had backed off kept a removal unready for seconds after it had adopted all; adopting now resets the pause.

**On real processes** the fork of that scenario is proven everywhere after 18 s.
`at-the-ack` passed three runs of four on five cores, in 38 to 46 s against 38 to 43 s before. The fourth came with a load average near 200, in which processes took 40 s to start:
both forks came out, an inherited head took two minutes, and the run was stopped undecided. On two cores of that machine neither this nor d59e502 finished in 100 s.
It and `three-relays` also ended undecided when three scenarios shared five cores. That looks like K70. Whether the added offers deepen it was not separated.

**Tests.** `TestNoNumberOfLiarsMakesACustodianDeleteItsCopy`, which fails at d59e502, and `TestTheMostLiarsThatTheRuleAllowsAndTwoCrashesLoseNothing` (custody).
