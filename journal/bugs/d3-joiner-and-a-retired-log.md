# D3: an auditor that joined left honest heads of a retired log unresolved

**Found by** an independent test of the fixes to witnessing.

**How it showed.** Of 40 honest heads that each had a fork of their size, one or two stayed `unresolved` at a new auditor. In one run an old auditor lost verdicts too. No verdict was wrong, and no fork lost.

**Cause.** A fork makes its rivals public, without the proofs that their homes keep. Open heads were reviewed only for a log that is asked, so those proofs were never borrowed.
By reading, an old auditor lost a verdict in the same way, when a joiner published a head that it had only shown from a home's copy.

**Fix.** The open heads of a forked log are reviewed even if nobody asks it. The question then goes to the head's three homes.

**Cost.** At most about 40 calls a second from each auditor for such a log, by calculation.

**Test.** `TestAnAuditorThatJoinsHasTheVerdictsOnARetiredLog` (sim) failed in 7 of 8 runs. It now checks the old auditors too.
