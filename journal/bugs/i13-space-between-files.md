# I13: a space between a checkpoint and a joined CT head dropped that head

**Found by** an independent test of the fix for D6. **Fixed.**

**How it showed.** A checkpoint without its last newline, a space or a byte order mark, and a forked CT head: `submit --logs` said `durable` and exited with 0, and no auditor got the fork.

**Cause.** The reader wanted the JSON right after the signature.

**Fix.** It passes over white space and a byte order mark there. [B8](b8-joined-files.md) has the other cases. It costs nothing.

**Test.** `TestJoinedFilesAreReadHoweverEachWasSaved` (cli).
