# K970: neighbours that withhold a word see when its head is handed in

**Open. Found by** reading the heartbeat against its claim that a question shows nothing of what clients bring.

**How it shows.** Two of the neighbours that a relay asks never vouch for one public head. In the simulation, 20 hand-ins of that head bring a liar 26 questions,
and 20 of another head bring it the 6 beats. The liars learn the relay and the moment, with no crowd, but no address. A log can have that for a tag within its budget.

**Cause.** A head without its margin asks at once, and one with it asks nobody. A beat asks one neighbour more than the margin needs, so two can take it away.
With 5% lying, that is 4.4% of relays (calculated, for seven neighbours). Before the heartbeat every settled head asked, so the question itself showed nothing.

**Ways out, untried.** Ask f spares in place of one: that is one more call a beat, and 0.6% of relays. Or let such a head wait for the next beat, which costs it up to a second.

**Test.** `TestNeighboursThatWithholdAWordDoNotSeeWhenItsHeadIsHandedIn` (sim), expected to fail.
