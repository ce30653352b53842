# K400: a retired log's confirmations that part above the tip were not compared

**Found by** reading the code for K356.

**How it showed.** A retired log that still signs answered two confirmations with two forks that both extend the tip. Neither was held.

**Cause.** Such a head is not published. Each auditor would poll for it, get a newer one and have to confirm that, for as long as the log grows.

**Fix.** The auditor that leads the log keeps the largest such head. Whoever gets another has the log link the two, and publishes both if it does not (`judge/shown.go`).

**Cost.** A call and up to two links for each such confirmation. The head is in memory, so two confirmations on either side of the lead's restart are still not compared.

**Tests.** `TestTwoConfirmationsThatPartAboveTheTipAreCompared` (judge), `TestConfirmationsThatARetiredLogGivesDifferentAuditorsAreCompared` (sim).
