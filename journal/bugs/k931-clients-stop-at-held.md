# K931: clients stop following a ticket at `held`

**Fixed. Found by** an independent test of the clients, on real processes. The clients of a584703 do the same.

**How it showed.** A forked head is just above the log's size and the log grows 8 s later, or the log takes 6 s for a proof. The ticket says `held` after 3 s and `conflicting` after 8 s.
`pollinate` exits 0 after 5 s of its 40 s, and the JavaScript client resolves. The head is kept, with the cause `unjudged`, and the victim hears in its next round.

**Cause.** `collect` (client/ticket.go) and `#collect` (client/js/round.js) took `held` for the ticket's last word. Since the fix of K265 it is not, but that changed only the relay.

**Fix.** Both clients go on collecting a held head, and a busy relay keeps such a ticket. The fear had been that a true held head makes each round last 8 minutes.
Those longer waits are for slow crowds, and a held head has had its crowd, so it gets only the first 40 s. A young head ends its wait sooner, since the relay proves it once the pollen has passed it.

**On real processes.** The log grew 9 s after the hand-in. Before, `pollinate` exited 0 after 5.4 s; now it exits 3 after 9.5 and 9.8 s.

**Tests.** `TestAVictimFollowsAHeldTicketToItsVerdict`, `TestAHeldHeadMakesNoLaterRoundLonger` (client); `TestAVictimWhoseHeadIsHeldHearsOfItsForkInThatRound` (clients).
