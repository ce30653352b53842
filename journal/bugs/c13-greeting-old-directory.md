# C13: a new disk greeted only the relays in its `directory` file

**Found by** an independent test of the fix of [D7](d7-custody-in-turn.md), on real processes.

**How it showed.** A fourth relay joined three by `push`, and acknowledged ten heads that waited for a crowd. The four disks were replaced in turn, each once all nodes said ready, the joiner's last.
All ten heads were lost, in 4 of 5 runs with a lease of 60 s, and in 1 of 7 with the default.

**Cause.** An empty disk starts from the `directory` file, which `push` does not update. The relay chose whom to greet before it had learned the current edition, so it never waited for a relay that had joined or changed its key since, alive or dead.

**Fix.** The greeting that counts begins once the feed has caught up, which brings the peers' edition. One reminder still goes out at once, so that the owners which the relay knows can mend meanwhile.

**Cost.** One more call to each owner at a start. Ready comes at least a round trip after the feed's, and a wait for silent owners counts from then too.

**Test.** `TestNewDisksWithAnOldDirectoryWaitForARelayThatHasJoined` (sim) loses the head without the fix, with a live joiner and with a dead one. On real processes the case above, with a lease of 60 s, lost nothing in two runs.
