# K56: uploads held open took a hand-in's room

**Found by** `TestFloodsNeitherFillARelayNorKeepClientsOut` in CI. Among directory uploads held open, 1 of 174 honest
hand-ins got 503, "no room".

**Cause.** All routes shared one memory for large messages. When it is full, the heaviest address loses a connection, whose
bytes count as leaving until its goroutine has run. Twelve flooders push each other out faster than one busy core runs those
goroutines. Once too much was leaving, nobody could evict, not even a hand-in that needed 32 KiB for its answer.

**Fix.** Hand-ins have a memory of their own. In each memory, heavy addresses stop short of a reserve that only light ones may use.

The other shared budgets had two more holes. Tickets waited in the queue of signature checks, and now have their own. A turn in
that queue was charged by its bytes, so some twenty addresses with long heads filled its reserve for newcomers; a turn now
has one price. Connections were already taken from the address with the most.

A later run, on a machine with ten times more work than cores, failed among large valid hand-ins: custody missed its 1.5 s. Each of 200 connections
parsed its body at once, was refused and came back, and each step of custody queued behind them all. A large body is now parsed in its sender's turn.
In three alternating runs of that flood, an honest head's median wait for custody fell from 69 to 309 ms to 31 to 43 ms. A relay that is starved for long enough still says `retry`.

**What would not do.** Resting the checker between a flooder's turns made that wait longer. Separate memories alone: hand-ins held open cause the same pile-up. Waiting for the leaving bytes can
deadlock, since the waiter may be the worker that their requests are queued for.

**Cost.** Large messages can take 60 MiB under floods of both kinds at once, where they took 33. The flood of large hand-ins peaks some 25 MiB higher. An ordinary hand-in does no more work.

**Tests.** `TestUploadsHeldOpenLeaveRoomForAHandIn`, `TestALargeBodyIsParsedInItsSendersTurn` and `TestWaitingTicketsAndLongHeadsLeaveRoomForAHandIn` (internal/relay/intake).
