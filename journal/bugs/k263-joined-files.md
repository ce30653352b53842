# K263: joined files lost a fork in silence

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** `pollinate` exited 0, and `judge` said `consistent`, for a fork behind a Sigsum proof without its last newline, or beside a checkpoint with spaces at the ends of its lines. JavaScript held neither of two indented bundles.

**Cause.** The check for unread heads counted the same exact marks by which the reader cuts, so it missed what the reader missed. JavaScript read JSON only as a whole file or a single line.

**Fix.** A search that shares nothing with the reader finds each root that a file spells, also behind JSON's escapes, UTF-16 and base64. Each must be that of a head which was read, or the error names it. A file that fails is read again with its line ends mended. JavaScript reads JSON values of any length in a row.

**What did not work.** The first mending put a blank line after each of Sigsum's lines, which cut its head apart. The first search looked through only one layer of base64. The test showed both.

**Cost.** One more pass over each file, and a second reading of one that fails. Not measured. A file that only quotes a head which cannot be read, even in base64, now gives an error; its other heads are held.

**Tests.** `TestNoHeadOfJoinedFilesIsLostInSilence` (test/clients) joins two or three files of each format, saved in twelve ways, for both clients.
