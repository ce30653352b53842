# K189: a witness call or a first poll keeps an auditor on a fork

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

Anyone with a signed fork that extends an auditor's tip can have it cosigned. A log can also show the fork at an auditor's first poll. The log's next true head exposes the fork, but that auditor stays on it, and calls the true head conflicting.

**Cause.** A witness call does not identify its caller, and a tip never goes back.

**Expected to fail:** `TestAStrangersWitnessCallKeepsNoAuditorOnAFork` (sim), `TestALieAtItsFirstPollKeepsNoAuditorOnAFork` (sim).
