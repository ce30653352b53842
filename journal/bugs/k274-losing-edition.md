# K274: a client kept the edition that all nodes had left

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** Two editions had one serial. The nodes moved to the later signed, which distrusted a log, and a client went on taking that log's heads.

**Cause.** Clients asked, and compared, by the serial alone.

**Fix.** A client also names its edition's time, and a node with another edition of that serial sends it. Clients choose as nodes do (`Directory.Supersedes`).

**Cost.** One more parameter, the same for all clients of an edition. Earlier nodes ignore it. Editions that do not say when they were signed are not told apart.

**Tests.** `TestBothClientsReportWhatTheModelSays` (test/clients) runs Go and JavaScript on the same seeded stories of heads, editions and outages, against a plain model.
