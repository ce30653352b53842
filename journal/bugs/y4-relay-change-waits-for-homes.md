# Y4: any change of the relays made all of them unready for a scan of the homes

**Found by** an independent test of the latest fixes, on real processes.

**How it showed.** With 80,000 proven heads at the auditors and no fault, one of four relays was removed. The other three failed `/readyz` together for 78 s.

**Cause.** The [fix of A2](a2-deposits-of-removed-relays.md) had a safe ask the homes after every change of the relays. That takes a second for each 1,024 copies, proven or not.

**Fix.** Each relay that joins or leaves moves an arc by one place at most, and a safe copies from two more neighbours on each side.
So after up to two such changes, a safe that was filled waits for the homes only if over f neighbours are silent. It still refills from them once it is ready.
After a larger change or a new salt it [asks every relay](y3-empty-joiners.md). It waits for the homes only if three are silent or removed, since those may be all the honest keepers of a deposit.

**Cost.** A deposit that no relay has comes from the homes only after the relay is ready. A large change has each relay call every other once.

**Test.** `TestRemovingARelayDoesNotMakeTheOthersWaitForTheHomes` (sim).
