# K732: a held irregular head was set aside when its log's next key was listed

**Fixed. Found by** an independent test of the clients, on real processes. It was never released.

**How it showed.** The head had a line by the next key too. Once an edition added that key, `pollinate` set the head aside and then exited 0.

**Cause.** An irregular head is stored wrapped. The next key's line signs the unwrapped text, and `OpenHeld` never unwrapped.

**Fix.** Both clients try the unwrapped text when they search for a signature.

**Wrong guess.** The test's first form took its second line from a helper that signs the wrapped text, which no log does.

**Cost.** In JavaScript, twice the checks for a head that does not open at once.

**Tests.** `TestAStoredIrregularHeadOpensUnderTheNextKey` (test/clients).
