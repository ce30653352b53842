# K734: a quoted head, or one in wrapped base64, was lost in silence from joined files

**Partly fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** Behind a good checkpoint, a fork with `> ` before each line, or in base64 of 76 columns, gave no error and was not held.

**Cause.** The search for unread roots allowed only blanks before a line, and decoded only long words.

**Fix.** It allows `>`, `#` and `|` there, and joins the lines of wrapped base64. Such a file now gives both heads, or an error that names the root.

**Cost.** One more pass over a file.

**Still open** for other prefixes, such as a log's timestamps or `//`, and for base64 that is quoted or has 70 columns.

**Tests.** `TestNoHeadOfJoinedFilesIsLostInSilence` (test/clients) has both ways of saving. `TestInJavaScriptAHeadBehindAnyPrefixIsNotLostInSilence` (test/clients) is expected to fail.
