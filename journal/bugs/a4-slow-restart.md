# A4: after a log's outage, a restart kept a relay unready for over a minute

**Found by** an independent test of the core, on real processes.

**How it showed.** A log was down while 150,000 of its old heads were handed in. A relay that restarted on an intact disk then failed `/readyz` for 73 s.

**Cause.** After each start a safe [copies from its neighbours](v3-safe-refill.md). They gave 2,048 deposits a second, a rate meant for look-ups at auditors, and the relay verified each, also those that it had.

**Fix.** A neighbour gives sixteen times as many, and the relay verifies only those whose bytes its safe lacks. It still reads all before it is ready.

**What was weighed.** A used disk cannot skip the copying, since an old backup looks the same. Comparing digests first would save the transfer, but needs another peer method beside this one.

**What is left.** The time still grows with the deposits: the rate allows a million in 31 s, if the links do. A neighbour that runs f14c0f3 gives at the old rate.

**Cost.** A relay can make another read and send short deposits sixteen times as fast.

**In the one store.** Safes are gone, and holders compare digests first. The old test went with them in 9e7525a (K224). The new one has its 150,000 records, the 20 that are lacking and its 15 s, and also counts what is sent.
With a pull that asks for every bucket and names nothing that it has, it fails: 13,359 records are sent for 20. `TestAUsedDiskWithManyRecordsSoonGetsJustThoseThatItLacks` passes even then, since a record that the disk has is dropped before it is verified.

**Test.** `TestARelayWithManyRecordsSoonHasThoseThatItLacked` (home).
