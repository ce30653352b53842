# K23: the client erased or misplaced a held head

**Found by** an independent test of the clients: `clients/state-damage` (10 of 295 one-bit errors erased a head, with exit 0) and `clients/chdir`.

**Cause.** The decoder passed over a member whose name was damaged, and the next save left it out. The file's path stayed relative.

**Fix.** A file with an unknown member, or with a head that decoding did not deliver, is damaged: it is never rewritten, and its heads are still offered (K22). The path is made absolute at `Open`.
An error inside a head's own text destroys the signature; that text stays in the file, with a warning.

**A quorum on a hidden branch** still makes the client let go, and no client could tell that branch from the public one. That loses no fork while auditors are truthful:
each of them then holds a head that extends the client's, and it conflicts with whatever the client's did.

**Cost.** None in format. A state file with members added by hand is refused.

**Tests.** `TestNoBitErrorErasesAHead`, `TestTheStateFileStaysWhereItWasOpened` (client).
