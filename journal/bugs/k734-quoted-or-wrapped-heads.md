# K734: a quoted head, or one in wrapped base64, was lost in silence from joined files

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** Behind a good checkpoint, a fork with `> ` before each line, or in base64 of 76 columns, gave no error and was not held.

**Cause.** The search for unread roots allowed only blanks before a line, and decoded only long words.

**Fix.** It allows `>`, `#` and `|` there, and joins the lines of wrapped base64. Such a file now gives both heads, or an error that names the root.

**The rest.** Any other prefix, such as a timestamp or `//`, still hid a head, in Go as in JavaScript. So did quoted base64, or 70 columns.
A longer list of prefixes would only move the gap, so the search now starts from the signature. The last size and root before each signature line
must be those of a head that was read, whatever stands around them. All long words of base64 are also decoded as one run, from each of its four starts.

**Cost.** Reading a file of 2 MB of bundles takes about 15% longer in Go and 9% in JavaScript (one run each).

**Limits.** A head in an encoding that no reader knows, such as gzip within a text, spells nothing. That includes base64 of under 48 columns,
or with `+` or `//` glued to each line.

**Tests.** `TestNoHeadOfJoinedFilesIsLostInSilence` and `TestAHeadBehindAnyPrefixIsNotLostInSilence` (test/clients).

**A regression.** An independent test of the fix found that prose with a dash, beside any digest, passed for a signature line, so an honest bundle with an SBOM was refused. The line must now be as long as a signature. `TestProseWithADashBesideADigestIsNoHead` (test/clients) shows it.
