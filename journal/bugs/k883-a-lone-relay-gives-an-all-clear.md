# K883: a relay that reached nobody listed no forks, as if it knew

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** A log forked while a relay was cut off. The relay answered `/v1/forks` with an empty list, so its clients with no head to hand in got an all-clear.

**Cause.** Only removed nodes and outnumbered auditors marked their lists as partial.

**Fix.** So does a relay that has no auditor in touch, and that nobody has called for 30 s. With no fork to list it answers 503, and the client asks another.

**Test.** `TestARelayThatReachesNobodyGivesNoAllClear` (sim).

**Cost.** A round fails if all of a client's relays are so cut off.

**Left.** Relays that reach each other but no auditor still give their list as whole. They cannot tell that from an outage of all auditors, in which there is no news.

**Wrong guess.** The first fix went by the relay's `problem`, which takes over a minute to show.
