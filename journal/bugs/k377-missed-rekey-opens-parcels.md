# K377: a relay that missed a rekey has a live relay's parcels opened

**Open. Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Of five relays, one is down for 35 s, across both editions of another's rekey. On its return it finds that relay's lease lapsed. All four other relays open two parcels of the live relay, whose head has had no crowd.

**Cause.** By reading: `restore` (custody/vault.go) files the parcels under the old key. With the overlap over, `absorb` no longer joins them to the new one, so `age` lapses them at once, and `remind` never asks the live relay of that name.

**A fix to try.** Before an unlisted key's lease lapses, ask the relay that has its name, and let it prove that it held the old key.

**Tests.** `TestARelayThatMissedARekeyOpensNoParcelOfTheLiveOwner` (sim) is expected to fail. An outage with no rekey is its control.
