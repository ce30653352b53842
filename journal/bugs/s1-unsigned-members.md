# S1: an ill-typed extra member let a decoy take a CT head's place

**Found by** an independent test of the fixes to the clients.

**How it showed.** A forked `get-sth` answer also had `"log_id": 5` and the public checkpoint in a string. `pollinate` said "proven, let go" of the decoy, and exited with 0.

**Cause.** The parser insisted on the types of two unsigned members, and the commands dropped its error once they had found any other head.

**Fix.** `sth_version` is ignored, since the signature covers the version. A `log_id` that cannot be one counts as none. Any JSON value of a file that has a `tree_head_signature` is a head, and gives an error if it cannot be read.
Padding up to 16 MiB, a second value and trailing junk no longer hide it either.

**Cost.** Relays now take such heads, where they said `malformed`.

**Tests.** `TestNothingUnsignedKeepsAHeadOfAFileFromBeingRead` (cli).
