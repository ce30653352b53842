# S6: nodes with no auditor in common never settled two editions under one serial

**Found by** an independent test of the fixes to the clients.

**How it showed.** The later edition replaced the only auditor. Most relays stayed on the earlier, and acknowledged a fork that no auditor got. A relay that only the earlier edition had removed stayed out.

**Cause.** A node compared editions only with auditors of its own edition, and an unlisted node with nobody.

**Fix.** Each node also compares with the next relay of the ring.

**Cost.** One more small call for each node every 30 s. Without auditors an edition moves a relay or more each way in that time.

**Tests.** `TestRelaysSettleTwoEditionsWithoutAnAuditor` (editions).
