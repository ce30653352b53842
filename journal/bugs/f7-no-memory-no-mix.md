# F7: held uploads kept a full client's fork from the relay

**Found by** an independent test of the clients.

**How it showed.** With 40 addresses each holding an unfinished upload, a hand-in of 256 heads got 503 in every round, and its fork was never read.

**Cause.** Memory is taken only from an address that holds more than the asker. A hand-in that found none was dropped unread, unlike one that found the queue full.

**Fix.** Its heads go to the same late queue, and are mixed. The client still gets 503 while such a flood lasts, and so no proof.

**Cost.** None beyond the late queue's own bounds.

**Test.** `TestAHandInThatFindsNoMemoryIsStillMixed` (internal/relay/intake).
