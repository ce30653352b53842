# F13: two floods at once take a relay past 256 MiB

**Open. Found by** an independent test of the clients.

**How it showed.** Twelve addresses replayed valid heads with tickets while there was no crowd, and twelve held 2,100 connections and large uploads open.
The relay peaked at 267 to 276 MiB, against 192 and 214 MiB for each flood alone. Honest hand-ins stayed `durable`.

**Cause**, by reading. The bounds of the pool, the tickets, the connections and the two memories for messages were each sized alone, and they add up.

**Not tried.** They need one shared budget. Lowering any of them alone costs a busy relay tickets or connections.

**Test.** None: it takes a minute and a half of floods on a real process.
