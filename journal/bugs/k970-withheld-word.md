# K970: neighbours that withhold a word see when its head is handed in

**Fixed. Found by** reading the heartbeat against its claim that a question shows nothing of what clients bring.

**How it showed.** Two of the neighbours that a relay asks never vouch for one public head. In the simulation, 20 hand-ins of that head brought a liar 26 questions,
and 20 of another head brought it the 6 beats. The liars learned the relay and the moment, with no crowd, but no address. A log could have that for a tag within its budget.

**Cause.** A head without its margin asked at once, and one with it asked nobody. A beat asks one neighbour more than the margin needs, so two can take it away.
With 5% lying, that is 4.4% of relays (calculated, for seven neighbours). Before the heartbeat every settled head asked, so the question itself showed nothing.

| Way out | Relays exposed (calculated) | Cost |
|---|---|---|
| Ask f spares in place of one; not built | 0.6% | one more call a beat, at every relay |
| Let such a head wait for the next beat; not built | none | up to a second for the hand-in, against the rule that it asks at once |
| **Ask only those whose fresh words already make a quorum** | 0.4% | fewer calls |

**Fix.** The third. A liar is either among those who vouched, and then did not take the margin away, or it is not asked. So it takes two that withhold and a third that watches.
If one of those asked fails or is late, the round goes to all.

**Tests.** `TestNeighboursThatWithholdAWordDoNotSeeWhenItsHeadIsHandedIn` (sim); `TestTwoNeighboursThatWithholdAWordHearOnlyTheBeats` and `TestOthersAnswerForNeighboursThatHaveFallenSilentSinceTheirWord` (heartbeat).
