# Y4: any change of the relays made all of them unready for a scan of the homes

**Found by** an independent test of the latest fixes, on real processes.

**How it showed.** With 80,000 proven heads at the auditors and no fault, one of four relays was removed. The other three failed `/readyz` together for 78 s.

**Cause.** The [fix of A2](a2-deposits-of-removed-relays.md) had a safe ask the homes after every change of the relays. That takes a second for each 1,024 copies, proven or not.

**Fix.** Each relay that joins or leaves moves an arc by one place at most, and a safe copies from two more neighbours on each side.
So after up to two such changes, a safe that was filled waits for the homes only if over f neighbours are silent. It still refills from them once it is ready.

**What is left.** A larger change, a new key for more than one relay, or a new salt still has every relay wait for the scan.

**Cost.** After a small change, a deposit that no neighbour has comes from the homes only after the relay is ready.

**Test.** `TestRemovingARelayDoesNotMakeTheOthersWaitForTheHomes` (sim). Its last step, a join of three, is expected to fail.
