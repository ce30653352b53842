# K290: `check` failed a healthy leaving node

**Found by** an independent test of editions, on real processes.

**How it showed.** `check` said that an auditor had no recent news of a relay that was leaving.

**Cause.** The auditors' roll had only the nodes on the ring.

**Fix.** It has the leavers too, so their problems also show in an auditor's status.

**Cost.** A leaver counts among the nodes in status and metrics until it is removed.

**Test.** `TestTheRollHasNodesThatAreLeaving` (sim).
