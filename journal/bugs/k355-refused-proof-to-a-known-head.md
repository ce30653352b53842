# K355: a refused call's proof was dropped if its head was known

**Found by** an independent test of the core, with real processes.

**How it showed.** A client's fork of a log without `url` was unresolved. A call that got 409 brought the true root of its size, in a proof to a head that was cosigned already. The fork was never proven.

**Cause.** `Refused` returned at once for a consistent head.

**Fix.** The proof is checked and compared like any other. The mirror of a log without `url` takes all its roots. That of another log takes those at which a head is open: anyone can fetch its proofs, and could fill the mirror with them.

**Cost.** Each such call costs a proof's check, and some hashes on disk. Not measured.

**Tests.** `TestARefusedProofToAKnownHeadRefutesAHeldFork` (judge), `TestARefusedProofToACosignedHeadRefutesALaterFork` (sim).
