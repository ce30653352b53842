# S7: half of an even list of relays was never asked for all cosignatures

**Found by** an independent test of the fixes to the clients.

**How it showed.** A client with its own auditors and two relays, of which one ignored `cosigners=all`, kept its head unproven for good.

**Cause.** It asked in every second round, and moved on by one relay in each.

**Fix.** With an even list, the rounds in which it asks shift by one with each lap.

**Cost.** None.

**Tests.** `TestEachOfTwoRelaysIsAskedForAllCosignatures` (client).
