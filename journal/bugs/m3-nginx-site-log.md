# M3: the nginx example hid the site's own requests from its log

**Found by** an independent test of the fixes. The fix of K40 had caused it.

**How it showed.** The site served `/api/v1/checkout` and `/admin?x=/v1/check`, and logged neither.

**Cause.** The map looked for a client route anywhere in the request line. It also took any line without an HTTP version for a cut one, although nginx serves it.

**Fix.** The map matches the whole path. A line without a version is left out only if nginx refused it.

**Cost.** A hand-in that spells its path with escapes or dots, and also fails in its headers, is logged. The clients send no such path.

**Tests.** `TestTheSitesOwnRequestsAreLogged`, and more spellings in `TestOddHandInsLeaveNoTraceOnTheSitesDisk` (test/nginx).
