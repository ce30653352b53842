# K413: moving a node's folder breaks its certificate's path

**Fixed. Found by** a test of a584703 on real processes.

**How it showed.** `keygen` is given a certificate inside the node's folder. After the guide's `mv`, `tls_cert` names the former place.

**Cause.** `keygen` makes both paths absolute.

**Fix.** A path inside the folder is written relative to it.

**Cost.** None.

**Tests.** `TestACertificateInANodesFolderMovesWithIt` (cli).
