# K731: JavaScript could not reopen an irregular head that it had stored

**Fixed. Found by** an independent test of the clients, on real processes. It was never released.

**How it showed.** A forked head with a tab in a signed line was added, set aside by the first round, and never handed in.

**Cause.** The change that stores a head's unchecked signature lines left out only the lines of its canonical form. An irregular head's has another key ID, so its first line was stored too, and that fails over the wrapped text.

**Fix.** No line that names a listed key is stored as unchecked, as in Go.

**Cost.** None.

**Tests.** `TestJavaScriptCanReopenAnIrregularHeadThatItHasStored` (test/clients).
