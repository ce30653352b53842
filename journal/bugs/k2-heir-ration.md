# K2: a dead relay's old heads were rationed, and got no new copies

**Found by** independent tests of the relay and of the clients' record (`relay/heir-loss`, `relay/heir-ration`, `record/heir-ration`).

**How it showed.** Most forks of a dead relay missed ten minutes. When the other relays then lost their disks one at a time, 183 to 300 of 300 heads were lost.

**Cause.** An heir took 64 old heads an hour, and stopped answering for a parcel that it had taken in part.

**Fix.** The redesign removed the ration. Both mistakes had a remnant:

- A parcel with a head of an unlisted key was still taken in part, and so got no new copies. Such heads are now [carried along](k12-removed-key.md).
- An heir with a quarter of its disk share in use takes only a trickle, as a defence against made-up estates. Custodians now add an heir for each round that leaves parcels untaken.

**What was tried.** Lifting the trickle for estates that f+1 custodians vouch for would let a malicious owner fill its heir's custody, so it was not built.
`relay/heir-loss` still printed BUG after the redesign, but only because it looks in `/v1/feed`, which no longer lists old consistent heads. Asking `/v1/heads`, it passes now and still fails at b7e22d2.
While all of the 4f+3 next relays are crowded, the rest of an estate waits at its custodians, though its heads [are mixed](a3-crowded-heirs.md).

**Cost.** More relays can see the heads of a very large estate. A parcel is opened again if the heir's directory is older than the owner's was.

**Tests.** `TestAnEstateTooLargeForItsHeirsSurvivesTwoMoreCrashes`, `TestHeadsOfAnUnlistedLogGetNewCopiesAndWake` and, for the ration, `TestAnOldEstateGetsNewCopiesAsDisksFail` and `TestAnHeirTakesABusyRelaysEstateAtOnce` (custody).
