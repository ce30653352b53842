# C9: a quiet relay whose two auditors were cut off never released

**Found by** an independent test of the core (`auditor-pair`), after the fix of C1.

**How it showed.** Two of five auditors reached every relay, but not the other three. A quiet relay that followed those two acknowledged a fork, which reached no auditor.

**Cause.** Busy relays avoid such auditors, so these had no rounds. A relay took stand-ins only while its own did not answer.

**Fix.** While all of its auditors that answer miss most others, a relay follows one more that does not.

**Cost.** While most auditors are dead, each relay tries one stand-in a second in vain; unmeasured.

**Test.** `TestARelayWhoseAuditorsAreBothCutOffFromTheOthersTakesAStandIn` (feed).
