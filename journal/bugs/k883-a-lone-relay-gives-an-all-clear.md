# K883: a relay that reached no auditor listed no forks, as if it knew

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** A log forked while a relay was cut off. The relay answered `/v1/forks` with an empty list, so its clients with no head to hand in got an all-clear.

**Cause.** Only removed nodes and outnumbered auditors marked their lists as partial.

**Fix.** So does a relay that has heard no auditor for 30 s, and knows no relay that does. With no fork to list it answers 503, and the client asks another.

**Test.** `TestARelayThatReachesNobodyGivesNoAllClear`, `TestRelaysThatReachOnlyEachOtherGiveNoAllClear` (sim).

**Cost.** A round that needs the list fails if all of a client's relays are so cut off, also in an outage of all auditors.

**A regression.** An independent test found that `check` took this 503 for a broken site. It now knows the relay's words: `TestTheHandInPassesAtARelayThatReachesNoAuditor` (checkup).

**The rest.** An independent test of the fix found that such a relay still proved heads from its old pollen, whose client then asked for no list.
[Bulletins](../bulletins.md) have replaced the fix above: the answer to a hand-in now says `partial` too. `TestRelaysThatReachNoAuditorGiveClientsNoAllClear` (clients) shows it.

**Wrong guesses.** The first fix went by the relay's `problem`, which takes over a minute to show. The second went by calls from any peer, so two relays kept each other sure.
