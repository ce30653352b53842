# K470: a bystander that did not wait was told that its true head conflicts

**Fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** With `--wait 0`, an old head on the public side of evidence gave exit 3 in every run, also after a distrust.

**Cause.** K360's fix accused each unproven side, but only a ticket proves an old head, and this client followed none.

**Fix.** Both clients follow the ticket of such a head for up to 40 s, however short their wait, unless a relay has answered it with evidence.

**Cost.** Such a round outlasts its configured wait. If no verdict comes in that time, the head still conflicts, until a later round gets one.

**Tests.** `TestNoHeadConflictsForWantOfAWait` (client), `TestJavaScriptAccusesNoHeadForWantOfAWait` (test/clients).
