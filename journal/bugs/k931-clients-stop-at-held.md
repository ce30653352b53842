# K931: clients stop following a ticket at `held`

**Open. Found by** an independent test of the clients, on real processes. The clients of a584703 do the same.

**How it showed.** A forked head is just above the log's size and the log grows 8 s later, or the log takes 6 s for a proof. The ticket says `held` after 3 s and `conflicting` after 8 s.
`pollinate` exits 0 after 5 s of its 40 s, and the JavaScript client resolves. The head is kept, with the cause `unjudged`, and the victim hears in its next round.

**Cause.** `collect` (client/ticket.go) and `#collect` (client/js/round.js) take `held` for the ticket's last word. Since the fix of K265 it is not, but that changed only the relay.

**Why it is open.** No fix was tried. A held ticket can bring evidence but never a proof, so following it would make each round with a true held head last the whole wait, of up to 8 minutes.
The relay should first give such a ticket its proof.

**Test.** `TestAVictimFollowsAHeldTicketToItsVerdict` (client) is expected to fail.
