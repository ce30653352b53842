# B4: unsigned bytes hid a forked head from `pollinate` and `judge`

**Fixed. Found by** an independent test of the clients.

**How it showed.** A fetched answer with a public head beside the forked one gave exit 0, and `judge` called such a file consistent. Junk after JSON, or a huge number in it, kept a head from being read.

**Cause.** Files, fetched answers and `judge` each had their own reader, and only the first looked for every head.

**Fix.** All three use that of files. `judge` calls no file with several heads consistent (see [Z3](z3-joined-files.md)). An error in JSON no longer drops the heads before it. Auditors still read one head of an answer, and an answer may still have only 128 KiB.

**Cost.** A fetched CT head may take a check for each CT key.

**Test.** `TestNothingInAnAnswerHidesAForkedHead` (internal/command/cli).
