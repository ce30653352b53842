# K822: a second edition kept auditors on a thief's branch

**Fixed. Found by** an independent test of the operator's tools, on real processes. It was never released.

**How it showed.** The keeper listed a new key and a true pin, and pushed any other edition a second later. All auditors stayed on the thief's tip until the log signed another head.

**Cause.** Only a poll that was verified under the present edition can take an auditor off its branch. The judge kept the first copy of an unchanged head, with its earlier edition.
Mending that alone left the test failing for RFC 6962, whose client opened heads under an earlier edition too: that is [K884](k884-a-poll-under-an-old-edition.md).

**Fix.** The judge keeps the latest copy.

**Cost.** None.

**Test.** `TestAuditorsFollowThePinPastAThiefThoughAnotherEditionComesAtOnce` (sim).
