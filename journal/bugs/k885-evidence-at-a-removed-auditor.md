# K885: a removed auditor confirmed evidence that it could not spread

**Fixed. Found by** an independent test of the clients, on real processes. a584703 has it too.

**How it showed.** `treepollen report` to a removed auditor exited 0, and no auditor of the network got the evidence.

**Cause.** [K742's fix](k742-a-removed-node-gives-an-all-clear.md) covered what such a node lists, and not what it takes.

**Fix.** It keeps the piece, in case it is listed again, and answers 503.

**Test.** `TestARemovedAuditorDoesNotConfirmEvidence` (sim).

**Cost.** None.
