# B2: after a log's change of key, the documented clients refused every head

**Fixed. Found by** an independent test of the clients.

**How it showed.** The tutorial's updater and the JavaScript example failed with `unknown-key` in every run after a rotation, so a fork under the new key was never offered.

**Cause.** Only a round looked for a newer directory, and both programs stopped before it.

**Fix.** JavaScript's `add` refreshes and tries once more before it refuses. In Go, `OpenHeld` makes no request, so the tutorial and the manual now do the same. A Go program that copied the old example needs those lines.

**Cost.** A refused head costs a request for the directory, which shows its node that time, and no head.

**Test.** `TestJavaScriptReplacesAStaleOrDamagedDirectory` (test/clients).
