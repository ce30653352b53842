# Q9: with under three auditors, a relay that took over the copies said ready without them

**Found by** an independent test of the operator's tools, and one of the core (E5).

**How it showed.** The keeper removed the two relays that made up the sole auditor's copies. All nodes said ready after 0.6 s. The auditor then lost its disk, and 168 of 200 sampled heads with it.

**Cause.** A node restored itself again only after a change of the auditors.

**Fix.** A relay does so too when it becomes one of those that make up the copies. An auditor tells it "done" only after a pass under a directory that says so.

**Cost.** Such a relay is unready while it copies; it takes hand-ins meanwhile. No message changed. An auditor of the last release can still say "done" early.

**Test.** `TestARelayThatBecomesASpareIsRestoredOnlyWithItsCopies` (home).
