# K257: a checkpoint without its blank line took the next head along

**Fixed. Found by** an independent test of relays' custody, on real processes.

**How it showed.** A hand-in of such a checkpoint and a valid fork got one result, `bad-signature`. Go's reader of files did not hold the valid head either.

**Cause.** `Split` ends a text at its blank line, so the second head read as extensions of the first.

**Fix.** If a piece does not verify, the relay and the reader try the last checkpoint that starts within it (`head.Tail`). If that is valid, it gets a result of its own, after the refusal. `Submit` sends such an unverified item alone, so that the count of results stays right for the others.

**What did not work.** `Split` cannot simply cut there. A log may sign extensions that look like the start of a head, and could then make its forks impossible to hand in.

**Cost.** A bad head can cost a relay two checks, and is charged as one. Not measured. A head with such extensions of its own, behind a damaged one, is still refused with it.

**Tests.** `TestAHeadWithoutItsBlankLineLeavesTheNextOneWhole` (intake), `TestAHeadBehindOneWithoutItsBlankLineIsRead` (headfile), `TestAnItemThatARelayCountsAsTwoHarmsNoOther` (client).
