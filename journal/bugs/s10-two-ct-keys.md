# S10: with the keys of two CT logs, `verify` passed their honest heads as a fork

**Found by** a lead of the tests of the clients, and shown with the command.

**How it showed.** Evidence had one head of each log, relabelled with one origin. `verify --key A --key B` exited with 0.

**Cause.** All bare keys counted as one log's, and a CT signature does not cover the origin.

**Fix.** If either head has a CT signature, one of the keys must verify both heads alone.

**Cost.** A fork across a CT log's change of key needs `--logs`.

**Tests.** `TestTheKeysOfTwoCTLogsProveNoForkBetweenThem` (cli).
