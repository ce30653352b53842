# D6: a fork joined after a checkpoint without its last newline was dropped

**Found by** an independent test of the fix for Z3, which reads joined files.

**How it showed.** An honest checkpoint that the shell had saved without its last newline, and then a forked CT head or a Sigstore bundle on one line: `pollinate` exited 0, and `judge` said "consistent". Without `--logs`, `submit` sent the whole bundle.

**Cause.** The JSON became part of the signature line, around which anything is passed over.

**Fix.** A signature line ends where JSON starts right after its base64.

**Not changed.** `judge` passes over JSON without any head beside a head, and `submit --logs` refuses two CT heads if the second has a byte order mark.

**Cost.** None.

**Test.** `TestJSONAfterACheckpointWithoutItsLastNewlineIsRead` (cli).
