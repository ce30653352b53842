# M1: released clients never get an old head proven by upgraded relays

**Open. Found by** an independent test of the upgrade, with the released command and with the Go program of the release's manual.

**How it showed.** Heads that were over about an hour old at their first hand-in were `durable`, and never got a proof. The released `pollinate` still held 254 of 256 after seven rounds.
The Go program filled up for good. `Add` then refused a forked head with `ErrFull`, so no auditor saw it.

**Cause.** A relay proves a head in its answer only from recent hashes and public heads. An old head's proof comes with its receipt, and goes only to the ticket, which released clients ignore.

**Why it is not fixed.** A relay could keep that proof for the next hand-in, but its answer would then show that somebody had handed the head in before.
Proofs that show nothing need every old hash at the relay, or a request to the log; the redesign removed both. Neither was tried.

**What was done.** The changelog now says to upgrade all clients first, and what happens otherwise. That order works: against released nodes, the new `pollinate` had all of 256 old heads proven in six rounds.

**Test.** `TestAnOldHeadIsProvenToAClientThatIgnoresTickets` (internal/relay), which is expected to fail.
