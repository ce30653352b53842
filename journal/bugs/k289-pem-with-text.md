# K289: JavaScript refused a PEM key with text beside it

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** A log's key was listed as `openssl pkey -text` prints it. Nodes and Go took it, and JavaScript refused all of the log's heads.

**Cause.** It removed the two marker lines, and decoded all the rest.

**Fix.** It decodes the first block of a public key, without its headers.

**Cost.** None.

**Tests.** `TestBothClientsTakeAPEMKeyWithTextBesideIt` (test/clients).
