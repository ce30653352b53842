# B6: `submit` sent the names of looked-up Go modules

**Fixed. Found by** an independent test of the clients.

**How it showed.** With several of the go command's cached look-ups in one input, the records of all but the first went to the relay.

**Cause.** A record was cut only at the start of the input.

**Fix.** Every record is cut (see [Z3](z3-joined-files.md)).

**Cost.** None.

**Test.** `TestNoLookUpOfAnInputIsSent` (internal/command/cli).
