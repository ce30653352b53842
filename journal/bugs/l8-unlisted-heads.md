# L8: heads of an unlisted log kept a client's fork from every relay

**Found by** an independent test of the clients. With over 2,048 heads of a log that relays do not list, each relay answered 429
in mid-round, and a fork that sorted later was never handed in.

**Cause.** Heads went in the same order in every round, and refused ones are never let go, since a refusal may be a lie.

**Fix.** When heads need several hand-ins, logs take turns in each, and those that the relay has called unknown go last. Within a log the choice is random, so no head is always last.

**Cost.** None for up to 256 heads. The unlisted heads still pile up, and are still offered.

**Tests.** `TestHeadsOfAnUnlistedLogDoNotUseUpTheRelaysPatience` (client).
