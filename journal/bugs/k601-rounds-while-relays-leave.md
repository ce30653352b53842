# K601: while relays were leaving, a few liars closed rounds

**Found** by an independent test of the promises, on real processes.

**Problem.** Of 40 relays, 2 lied. Once an edition marked them, or any one relay, as `leaving`, each head of a lone client left alone within about a second.

**Cause.** `RulesOf` took the number of crowds from the ring, which has no leavers. The gatherer took the crowds of leavers too.

**Fix.** Leavers count in the rules. A round never needs more crowds than relays stay, and where it needs all of those, a leaver's crowd is ignored.

**Rejected.** Only ignoring the leavers' crowds would still halve the need at 40 relays when one honest relay leaves.

**Test.** `TestLiarsCloseNoRoundWhileRelaysLeave` (round).

**Cost.** Until the leavers are removed, rounds and lulls are those of the larger network. Three relays and a leaver need two crowds, not one.
If no more relays stay than a round needs, one that is down stops the rounds, and only a full crowd leaves its relay.
