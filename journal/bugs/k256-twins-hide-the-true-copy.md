# K256: many forked heads of one size hid the true one at its homes

**Found by** an independent test of judging, with real processes.

**How it showed.** The log was dark, and the homes had the true head and 24 signatures of a fork. `/v1/heads` listed two roots, and no auditor had evidence.

**Cause.** A head was compared with the first four copies of its size only. Also, a copy that came after its rival, with a proof that hung from nothing, was compared with no head.

**Fix.** The first four public heads of a size are compared with every copy. A copy that comes later is published if a public rival is in no evidence.

**Cost.** Up to four open heads of a size read all its copies whenever they are judged. Not measured.

**Tests.** `TestManyForkedCopiesHideNoTrueOne`, `TestACopyThatComesAfterItsPublicRivalIsPairedWithIt` (judge).
