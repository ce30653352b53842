# K388: an attestation with `root_hash=` made an honest bundle fail

**Fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** `pollinate`, `submit`, `judge` and `addFile` failed for a bundle with dm-verity's parameters.

**Cause.** K263's search took any `root_hash=` for a Sigsum head.

**Fix.** In both clients it must be followed by `signature=`.

**Cost.** None.

**Tests.** `TestARootHashWithoutASignatureIsNoHead` (headfile).
