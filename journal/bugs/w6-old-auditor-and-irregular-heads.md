# W6: an irregular head keeps a wiped auditor of f14c0f3 unready

**Found by** an independent test of the fixes for [F8](f8-ct-signatures.md) and [S2](s2-around-the-signature.md).

**How it shows.** Two auditors are upgraded and two are not, and a head with a signed control character has come. One of the latter gets an empty disk. It stayed unready for the four minutes watched, and named the upgraded ones as silent.
It still served forks, heads and witness calls.

**Cause, by reading.** That release refuses a whole call of copies if it cannot verify one, so its refill never ends.

**Not fixed.** Leaving such heads out would let it say ready without them. As it is, it rightly does not. The changelog says to upgrade the auditors before replacing a disk.

**Test.** None.

**Closed** by [`treepollen/3`](../peer-protocol-3.md): nodes of earlier releases no longer talk to new ones, and say so.
