# K802: the JavaScript client did nothing in a page that is denied locks

**Fixed. Found by** an independent test of the clients, on real processes. a584703 has it too.

**How it showed.** In Chromium with site data blocked, or in a sandboxed frame, every call threw a `SecurityError`, even with no storage. A forked head was never handed in.

**Cause.** Each step asked for a lock wherever `navigator.locks` exists.

**Fix.** The client asks once whether locks are allowed. Without them it uses the program's own queue, as in Node. Such a page has no storage that tabs share.

**Cost.** None.

**Tests.** `TestJavaScriptHoldsAHeadWhereThePageIsDeniedLocks` (test/clients).
