# K271: a policy's key verified no note of a log with a bare ECDSA key

**Found by** an independent test of the clients and connectors.

**How it showed.** `verify --logs network.policy` said that true evidence proves no fork.

**Cause.** A bare key counts for CT signatures and for notes. The format allows one line for each public key, and the CT one was written.

**Fix.** A CT key in a policy is read as a bare key, so what treepollen writes, it reads back with the same verdicts. A bare RSA key got two lines, against the format, and now gets one.

**What was rejected.** Two lines break the format for every static CT log. Leaving the log out loses all those logs, since the directory does not say which way a tiled log with a bare key signs.

**What is left.** For the same reason, other programs take only CT signatures under that line. The command names such a log, and the remedy: its verifier key in the directory.

**Cost.** A log that is listed by a CT verifier key reads back as also taking notes, if its own private key signs any.

**Test.** `TestAPolicyTakesAllThatABareKeySigns` (head). `TestAPolicysLineAloneVerifiesTheNotesOfABareKey` is expected to fail, for what is left.
