# K560: a flood of unfinished requests made a relay hang up on honest clients

**Fixed. Found by** `TestFloodsNeitherFillARelayNorKeepClientsOut` (test/floods), which failed once in CI. a584703 has the same code.

**How it showed.** Twelve addresses held 4,000 connections with unfinished headers. The one honest client's hand-in got a reset. With three such runs on two cores, one failed.

**Cause.** Every connection that was accepted half a second late counted towards opening the porch. But the porch can only turn small hand-ins away. So it let the whole flood pass, and reset the honest client that had waited behind it. Large hand-ins that got `retry` opened it in the same way.

**Wrong guesses.** An eviction as a stale connection, the limit of 3 s on waiting for room, and an overflow of the kernel's queue. A build that named each closed connection showed the porch.

**Fix.** Only a request that the porch could have turned away counts towards opening it (`fitsThePorch`).

**Cost.** A late hand-in counts when it is answered, and no longer when it is accepted, so the porch opens that much later.

**Tests.** `TestOnlyWhatThePorchCanTurnAwayOpensIt` (intake).
