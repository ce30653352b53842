# E4: an auditor whose own network was down reported an honest log as withholding

**Found by** an independent test of the core (`own-outage`).

**How it showed.** A few heads were open when the auditor lost its peers and the log. After `withholding` it raised the alert against the log.

**Cause.** Every failed question counted. So did the time of a stall, which the test below then showed too.

**Fix.** Neither counts while the auditor has heard no peer, and no head from the log, for 20 s.

**Cost.** An auditor without peers does not report a log that has gone wholly silent. It reports its own `problem`.

**Test.** `TestAnAuditorWhoseOwnNetworkIsDownBlamesNoLog` (sim).
