# K201: a relay that drags its answers holds a client's backlog for minutes

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

A relay takes 50 s over each answer. A round with 250 heads then takes ten minutes, though the next relay is fast.

**Cause.** [Each portion](b9-slow-link.md) has a minute of its own, and a client cannot tell a slow relay from its own slow link without trying another.

**Expected to fail:** `TestARelayThatDragsItsAnswersHoldsNoBacklogForMinutes` (client).
