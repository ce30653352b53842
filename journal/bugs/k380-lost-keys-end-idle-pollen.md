# K380: a log that has shut down loses its pollen if most auditors get keys with no overlap at once

**Found by** reading the code, while fixing K374.

**How it showed.** In the simulation, the only auditor got a key with no tie to its old one, while its log was dark. The log had no pollen afterwards. It was not run on real processes.

**Cause.** Such a key has no pledge, and neither its own polls nor a majority of the auditors back the log's last head.

**Fix.** None has been tried. The old cosignatures at relays could back that head, but a key with no overlap may follow a stolen one, whose word must not count.

**Cost.** Clients keep that log's heads.

**Tests.** `TestThePollenOfALogThatHasShutDownOutlivesLostKeys` (witness), expected to fail.
