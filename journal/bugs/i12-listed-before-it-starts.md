# I12: a relay that was listed before it started made the others wait for the homes

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With 80,000 proven heads at the auditors, the keeper added a fifth relay, and its operator started it 5 s later. The other four failed `/readyz` together for about 50 s.

**Cause.** The new relay counted as a silent neighbour. Below seven relays one is too many, so each safe [scanned the homes](y4-relay-change-waits-for-homes.md).

**Fix.** A safe that was filled still asks the relays that have joined since, but does not count their silence. They had none of its deposits.

**Cost.** None. The others are still unready for the 3 s in which they try it.

**Test.** `TestARelayThatIsListedBeforeItStartsDoesNotMakeTheOthersWaitForTheHomes` (sim).
