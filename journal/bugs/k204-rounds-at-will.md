# K204: fifty addresses close a round at will

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

The same fifty addresses visit four of 40 relays. A round closes, and a lone head at another relay leaves at the moment that they chose.

**Cause.** Relays report crowds, and never whose they are.

The [other ways](../../docs/mix.md#limits) to force a round have no such test.

**Expected to fail:** `TestTheSameFiftyAddressesAtSeveralRelaysCloseNoRound` (mix).
