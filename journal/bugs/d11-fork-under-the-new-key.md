# D11: after a change of key, a fork under the new key got no evidence that verified

**Found by** an independent test of the fixes for removed logs and keys, apart from the one that found [A5](a5-evidence-under-two-keys.md) and [A6](a6-shadow-at-auditors.md). **Fixed** with those.

**How it showed.** Auditors set the fork against their tip under the removed key, so `verify` refused the piece. After a restart they listed no fork at all.

**Cause.** A head's identity leaves out its signatures, so what was stored under the removed key kept its place.

**Fix, cost and tests.** See A5 and A6. A third test reran all of this bug's cases on real processes, and they passed.
