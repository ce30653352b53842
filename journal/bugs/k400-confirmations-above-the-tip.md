# K400: a retired log's confirmations that part above the tip are not compared

**Found by** reading the code for K356.

**How it showed.** A retired log that still signs can answer two confirmations with two forks that both extend the tip. Neither is held. Neither is cosigned or called consistent, and a client that hands one in has it judged.

**Cause.** Such a head is not published. Each auditor would poll for it, get a newer one and have to confirm that, for as long as the log grows.

**Fix.** None yet. It needs a public head that causes no poll.

**Cost.** None.

**Tests.** `TestTwoConfirmationsThatPartAboveTheTipAreCompared` (judge), expected to fail.
