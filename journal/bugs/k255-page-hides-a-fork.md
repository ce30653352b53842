# K255: a head in the almanac was not compared with its rival

**Found by** an independent test of judging, with real processes.

**How it showed.** The log was dark and the three homes were down. Relays acknowledged a head from a page and its rival of the same size, and no fork was reported.

**Cause.** Pages were read only at the sizes of forks that were proven already.

**Fix.** The first auditor of an unresolved head that is up looks for its size in the almanac, round after round, and publishes a head with another root.

**Cost.** Up to 256 look-ups at relays in 10 s, for each auditor and log, while heads are unresolved. Behind 100,000 of those a round takes about an hour. Not measured.

**Tests.** `TestAPageShowsAForkWhileItsHomesAndItsLogAreAway` (sim).
