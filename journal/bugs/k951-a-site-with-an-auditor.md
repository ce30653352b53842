# K951: a site with an auditor that cannot call out keeps its forks

**Open. Found by** an independent test of the core, on real processes.

**How it shows.** Three of six relays, and the auditor that is last on the ring, can be called but cannot call the rest. The site has too few clients for a crowd.
A fork that one of its relays has acknowledged is at no auditor after ten minutes. It is out 3 s after the healing. Without the auditor it is out in 181 s.
The same happens to a relay that reaches all relays, but of the auditors only one that is otherwise cut off.

**Cause.** The site's auditor reaches no earlier one, so it gathers for itself, and never hears of the outer crowds.
Its relays count any auditor as a way out (`Mix.HasWayOut`, `Feed.Upstream`). They keep their leases, so [K330's rescue](k330-site-makes-its-own-copies.md) never begins.

**No fix was tried.** Relays could pass by an auditor that [says it is outnumbered](k950-cut-off-with-an-auditor.md). That would end leases in every partition, which needs long fault runs. An auditor that reaches half of the relays does not say so either.

**Test.** `TestAForkGetsOutOfASiteThatHasAnAuditor` (sim) is expected to fail.
