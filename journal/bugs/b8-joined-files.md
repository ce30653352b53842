# B8: joined files lost a forked head in silence

**Found by** an independent test of the clients, which joined 930 files and pairs of six formats, saved in five ways. **Fixed.**

**How it showed.** `pollinate` exited with 0 without the second head, and `judge` could say `consistent`, for:

- a checkpoint without its last newline, and then a checkpoint with CRLF, or JSON with a byte order mark;
- a CT head, and then a list of CT heads or a body of CT gossip;
- a Sigsum answer with two heads, of which only the last was read.

Two JSON files that each had a byte order mark got a false error, and `judge --logs` refused `trusted_root.json`.

**Cause.** The reader saw a glued signature line only before `{` or `[`, and looked for CT heads only at the top of a JSON value. What it did not see counted as unsigned text, which a file of one valid head may have.

**Fix.** A signature line ends at its padding, whatever follows. The members of a list and of `sths` are read. A Sigsum answer that repeats its size, root or signature is malformed for an auditor, and [two heads](f17-passed-over-in-silence.md) for `pollinate`. `judge` reads `--logs` like the other commands.

A signature without padding, as a third of ECDSA's are, has no visible end. A checkpoint that is glued straight to one spoils that signature, which gives an error if it is the log's.

**Cost.** None.

**Tests.** `TestJoinedFilesAreReadHoweverEachWasSaved`, `TestJudgeReadsAListOfLogsInJSON` (cli), `TestASigsumAnswerWithTwoHeadsIsRefused` (head).
