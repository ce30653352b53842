# K80: a current head left one auditor's feed

**Found by** an independent test under random faults, once.

**How it showed.** A current head was still unresolved at one auditor when another cleared it. Only `/v1/heads` found it there afterwards.

**Cause.** The mark of a head that relays have kept it public only if it already had its verdict.

**Fix.** `staysPublic` heeds that mark in either case. Reading showed a second way: a head could be dismissed between its arrival in the main lane and its marking. Marking and dismissing now share a lock, and a head that is gone by then is stored again.

**Test.** `TestAHeadThatRelaysHaveStaysPublicWhenAnotherAuditorClearsIt` (judge). The second way has none, and neither was provoked with real processes.
