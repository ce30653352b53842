# Judging custody with liars in the worst places

**Problem.** Scenarios named liars by popularity, which scatters them round the ring. So no run had three around one relay, and K68 and K69 went unseen.
The checker also excused whatever colluding custodians read.

**Options.** The reproductions listed ranks that happen to be neighbours under one seed. Any change of the ring would have turned them into
harmless runs that still pass. So a scenario now names places, and the plan looks them up. The plan imports custody for that; the checker still imports nothing.

**The checker** now fails a run in which liars open a parcel with the shares that they were dealt. Dropping the excuse was not enough: a crowd, or a lapsed
lease, would still have explained the sighting, though a parcel names its relay.

| Scenario | Before 592561d | After |
|---|---|---|
| `colluders-lose`: three of 60 lie, two custodians are out of reach, two relays die | The fork is at no auditor after 119 s. | proven in 16 s |
| `colluders-read`: three of 60 pool their shares, with no crowd | 351 of 2,000 private heads are read. | None is, but for what they inherit in the owner's pause. |
| `lying-heirs`: three of 12 lie, and the honest heirs lose their power | The fork is at no auditor after 91 s. | proven 2 s after clients return |
| `too-many-readers`: three of 8, which must fail | fails | fails |

A run that misses its aim would pass too. So `TestLiarsInTheWorstPlaces` also wants each fork proven, and wants the readers to have read what they inherit.

**Not judged.** A head that liars open with shares from honest holders is still explained by a crowd. A relay can lose its lease through overload, which the record does not show.
`colluders-read` has no crowd, so there it counts.
