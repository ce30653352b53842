# K377: a relay that missed a rekey had a live relay's parcels opened

**Fixed. Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Of five relays, one was down for 35 s, across both editions of another's rekey. On its return it found that relay's lease lapsed. All four other relays opened two parcels of the live relay, whose head had had no crowd.

**Cause.** `restore` (custody/vault.go) files the parcels under the old key. With the overlap over, `absorb` no longer joined them to the new one, and `remind` never asked the live relay of that name.

**Fix.** Before an unlisted key lapses, `remind` asks the relay that has its name. If that signs its new key with the old one, the custodian moves the parcels to the new key's account, and the owner takes them back.
Parcels that another relay has entrusted are not moved, since the old key may be stolen. They stay sealed while the owner answers.

**Limit.** The owner needs `old.key`, so operators now delete it only once every relay is ready. Without it the owner cannot tell whether such a parcel is the last copy, and heirs must open it, as after a lost key.

**Tests.** `TestARelayThatMissedARekeyOpensNoParcelOfTheLiveOwner` (sim). An outage with no rekey is its control.
