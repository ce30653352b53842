# B5: a damaged stored directory stopped the JavaScript client for good

**Fixed. Found by** an independent test of the clients.

**How it showed.** With one character changed, every round threw before any request, and a held fork reached nobody.

**Cause.** The refresh first opened the stored copy, and threw.

**Fix.** A damaged copy counts as none. Its stored keeper and serial still keep a former keeper and an older edition out.

**Cost.** None.

**Test.** `TestJavaScriptReplacesAStaleOrDamagedDirectory` (test/clients).
