# K244: one record with made-up signers stopped all receipts

**Found by** reading the store's pull, and then shown with one lying relay. It sent each auditor a record of 900 KB. Receipts stopped, and all nodes stayed ready.

**Cause.** To skip repeats, `Holder.has` merged the unverified record with its own, under the store's lock. Merging is quadratic in the signers.

**Fix.** `has` compares digests, and works out the sender's before it takes the lock. So only verified records are ever merged. `parse` stops after the most checkpoints that a record may have.
A bound on the signers in `has` also worked, but left unverified input in the merge.

**Cost.** A repeat that has less than the stored record is now verified before it is dropped: about 50 µs. Not measured in a network.

**Test.** `TestMadeUpSignersCostLittleBeforeTheyAreRefused` (home). The rig's `many-signers` shows it on real processes.
