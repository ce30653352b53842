# K800: a client that could not fetch the news of a fork gave an all-clear

**Fixed. Found by** an independent test of the clients, on real processes. a584703 has it too.

**How it showed.** A client's only relay was behind a site that did not pass `/v1/forks`, or that dropped queries. Its log forked, and every run exited 0. `check` passed both sites.

**Cause.** A rumour that no relay answered for counted as denied. An answer with no pollen counted as one that named no fork. `check` tried neither route.

**Fix.** A round fails if it has heard of a fork of a log in use, and no relay gives its list. It also asks for the list if a relay takes its heads and gives no pollen. `check` tries both.

**Cost.** A lying relay can fail a round in which no other relay answers, as it could by refusing the heads. A site that has both faults still hides a fork from its clients, as a lying relay does, but fails `check`.

**Tests.** `TestARumourFailsARoundOnlyIfNoRelayGivesItsList`, `TestAClientWhoseQueryIsDroppedHearsOfAFork` (client), their twins for JavaScript (test/clients), and `TestTheHandInFailsIfARouteDoesNotReachTheRelay` (checkup).
