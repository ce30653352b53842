# K192: a relay stays on a misled auditor's fork for over a minute

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

A relay that reaches only a misled auditor follows it. In one simulated run, its mirror stayed on the fork for 72 s after it had the true pollen again. It [gives no proofs](h10-one-lying-poll.md) meanwhile.

A colluding relay can also mislead one that reaches no auditor. That has no test.

**Expected to fail:** `TestARelayThatFollowedAMisledAuditorIsSoonBackOnTheTrueBranch` (sim).
