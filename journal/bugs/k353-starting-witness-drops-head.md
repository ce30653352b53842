# K353: a witness call to a starting auditor lost its forked head

**Found by** an independent test of the core.

**How it showed.** An auditor restarted while it was cut off. A call with a forked head got 503, and no auditor ever had that head.

**Cause.** The route answered 503 before it read the request.

**Fix.** Catching up is one more reason to refuse a verified head, which is then stored and passed on like any other. An unknown log or key still gets 503 meanwhile, since the directory may be behind.

**Cost.** A starting auditor verifies and stores such heads. This 503 is plain text, like the route's other refusals.

**Tests.** `TestACallToAStartingAuditorStillShowsItsFork` (witness).
