# K193: a sole auditor's restart clears a relay that drops

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

A relay swallows every hand-in, and is named. The only auditor restarts, and names it no more until new canaries have failed.

**Cause.** No other auditor can [remind it](k120-first-use.md).

The [other ways](../../docs/canaries.md#limits) in which canaries mislead have no test.

**Expected to fail:** `TestARelayThatDropsStaysNamedWhenTheOnlyAuditorRestarts` (sim).
