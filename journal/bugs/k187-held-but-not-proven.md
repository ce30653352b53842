# K187: an old fork is held but not proven while its log withholds

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

A log serves all its tiles for five minutes, and then withholds them. A fork from before the network began is held, and gets its evidence only once the log answers again.

**Cause.** Auditors fetch an old tile only when a head needs it.

The [other kinds](../../docs/threat-model.md#limits-of-exposure) of unproven fork have no such test.

**Expected to fail:** `TestAnOldForkIsProvenThoughItsLogHasBegunToWithhold` (sim).
