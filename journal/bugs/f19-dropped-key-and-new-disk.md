# F19: after a key was dropped, one new disk left forks unproven

**Found by** an independent test of key changes and new disks. Release e42b60d has it too. **Fixed.**

**How it showed.** Old honest heads were proven, the log's key was replaced and the old one dropped, and one auditor got a new disk. The log went dark, and a rival of each head came under the new key. Of 119 to 156 rivals, 20 to 30 got no evidence, in the 15 to 60 s that each run watched.

**Cause.** Only an old head's leading home has its root in the mirror. The other homes have the proof in their copies, and took it out for a rival only if the copy verified under a listed key. So the roots of the heads that the wiped auditor had led were out of reach.

**Fix.** A home also grafts the proof of a copy that it cannot verify, as it already did for folding and lending. The mirror keeps only hashes that hang from its branch, so a stolen key gains nothing. The evidence sets the rival against a head under a listed key.

**Cost.** For each rival, one more read of each such copy of its size, four at most. Auditors of earlier releases still pass over these proofs.

**Test.** `TestHeadsUnderADroppedKeyExposeRivalsAfterANewDisk` (sim).
