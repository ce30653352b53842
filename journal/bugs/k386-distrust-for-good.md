# K386: distrust failed a bystander's rounds for good

**Fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** A client with one true, unproven head of a log that was distrusted and shut down exited 1 in every run.

**Cause.** K262's fix reported each round that had such a head.

**Fix.** One round reports it. `Add` still refuses each head of that log.

**Cost.** That of [K389](k389-distrust-untold.md).

**Tests.** `TestBothClientsReportWhatTheModelSays` (test/clients).
