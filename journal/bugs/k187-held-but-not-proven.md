# K187: an old fork is held but not proven while its log withholds

**Open, but the holder is told.** Known from the docs or the journal of a584703.

A log serves all its tiles for five minutes, and then withholds them. A fork from before the network began is held, and gets its evidence only once the log answers again.

**Cause.** Auditors fetch an old tile only when a head needs it.

The [other kinds](../../docs/threat-model.md#limits-of-exposure) of unproven fork have no such test.

**The holder.** With a forked head far above the public tree, `pollinate` exited 0 round after round. It now says that the round is no all-clear, and exits 1 once the log is
[reported](../bulletins.md#an-unproven-head) for withholding. `TestTheHolderOfAWithheldHeadGetsAnError` (clients) shows it. A log that nobody polls is never reported.

**Expected to fail:** `TestAnOldForkIsProvenThoughItsLogHasBegunToWithhold` (sim).
