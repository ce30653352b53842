# Z2: a head that got `retry` could be probed for from its client's address

**Fixed. Found by** reading the fix for [M1](m1-old-clients.md), and then shown on a simulated clock.

**How it showed.** A relay could not make its copies in time, and answered `retry` with a ticket. A minute later, another hand-in of that head from the same address got a proof at once.

**Cause.** The head was mixed all the same, and its receipt went to the ticket. No client collects for a head that it was told to take elsewhere, so the relay took even one that follows tickets for one that knows none.

**Fix.** Only a head that was `durable` without a proof is passed on to a later hand-in. The ticket itself still serves its holder.

**Cost.** A client of `treepollen/1` that got `retry` needs one more round at that relay.

**Test.** `TestAHandInThatGotRetryLeavesNoTraceAtItsAddress` (internal/relay).
