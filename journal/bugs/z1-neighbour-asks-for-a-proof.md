# Z1: whoever shares a client's address can ask whether it handed a head in

**Fixed. Found by** reading the fix for [M1](m1-old-clients.md), whose cost it is.

**How it showed.** A client hands in an old head, and does not collect its ticket. For up to 30 days, a second hand-in of that head from the same address gets a proof at once, which a stranger's does not.
It struck present clients too, whenever a page was closed or a program ended before its first collect.

**Cause.** A relay took every uncollected ticket for one of a client of `treepollen/1`.

**Fix.** The Go and JavaScript clients send `collect=1`. Such a ticket serves no later hand-in, and is forgotten with its address after 30 minutes. Earlier relays ignore the argument.
Heads that were not `durable` are never passed on: see [Z2](z2-retry-left-a-trace.md).

**Open.** Clients of `treepollen/1`, and those of 83d7ee1 and f14c0f3 when they end before their first collect. The neighbour can send the very bytes that the returning client would, so no relay can serve one and not the other.

**What was weighed and dropped.**

- A shorter life: a daily client with a dozen relays would never get its proofs, and would fill up and miss a fork, which is worse.
- Asking for all heads of the earlier hand-in: other relays prove some of them meanwhile, and a client with one head gains nothing.
- Keeping only a keyed hash of the address: the key is in the same memory, and IPv4 has few addresses. A hash too short to invert would let other addresses ask too.

**Cost.** A relay can tell clients of this release from earlier ones.

**Tests.** `TestAClientThatKnowsTicketsLeavesNoTraceAtItsAddress` and, expected to fail, `TestAClientThatIgnoresTicketsLeavesNoTraceAtItsAddress` (internal/relay);
`TestAClientCanSayThatItFollowsTickets` (internal/relay/intake).

## Fixed for every client

[M1's mechanism was removed](m1-old-clients.md#the-fix-was-removed), so no hand-in inherits anything, and relays ignore `collect=1`. Clients still send it, for relays of d59e502.
`TestAClientThatNeverCollectsLeavesNoTraceAtItsAddress` (relay) replaces the tests above.
