# K201: a relay that drags its answers holds a client's backlog for minutes

**Fixed. Found by** reading the docs and the journal of a584703.

A relay takes 50 s over each answer. A round with 250 heads then takes ten minutes, though the next relay is fast.

**Cause.** [Each portion](b9-slow-link.md) has a minute of its own, and a client cannot tell a slow relay from its own slow link without trying another.

**Fix.** After a minute a relay gets no further portion while another is left to try. It then goes to the end of the round's list, where it has no limit.

**Cost.** On a slow link, a long backlog is spread over more of the round's relays, so a liar is likelier to see a part of it. If all others fail, the slow relay holds the round as before.

**Tests.** `TestARelayThatDragsItsAnswersHoldsNoBacklogForMinutes`, `TestASlowRelayGetsTheRestOfABacklogIfNoOtherAnswers` (client), `TestJavaScriptGivesASlowRelayOneTurnAndALastOne` (test/clients).
