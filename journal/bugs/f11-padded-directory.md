# F11: a padded directory filled the JavaScript client's storage

**Found by** an independent test of the clients.

**How it showed.** A relay padded the true directory with spaces. It filled the storage until the next edition, so no head could be saved.

**Cause.** The client stored the relay's bytes, of which nobody had signed the padding.

**Fix.** It stores the tidy form that it verified, and tidies one that is stored already.

**Cost.** None.

**Test.** `TestJavaScriptKeepsNothingUnsignedOfADirectoryOrARekorHead` (test/clients).
