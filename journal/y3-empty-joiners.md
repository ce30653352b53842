# Y3: relays that joined side by side said ready with empty safes

**Found by** an independent test of the latest fixes, on real processes.

**How it showed.** One edition added 24 relays to 3. The first three got new disks in turn, each once all were ready, and then the auditors lost theirs. Up to 17 of 60 acknowledged forks were gone.

**Cause.** A joining relay copied only from its neighbours. These had joined too, and their empty answers counted as given.

**Fix.** An unfilled safe starts each page with an empty head, which f14c0f3 passes by. If over f neighbours answer so, a relay asks the homes before it is ready.
It skips that under a network's first edition, and after a [small change](y4-relay-change-waits-for-homes.md) if it was filled before.

**What is left.** If the homes do not answer for 15 s, the relay says ready without its deposits, and refills when they return. New disks for the former keepers meanwhile leave those deposits on no relay.
A relay cannot tell this from a new network that starts at a later edition without auditors. Asking every relay would tell, but is too dear at 400. There was no time to try a walk along the ring.
By reading: a neighbour that runs f14c0f3 never says that it is unfilled, and a restart during the restoring forgets that the relays have changed.

**Cost.** Such a relay waits for a scan of the homes' copies, or 15 s and more without auditors. That includes one that joins while its neighbours are still copying.

**Tests.** `TestManyRelaysThatJoinAreReadyOnlyWithTheirDeposits`; expected to fail: `TestManyRelaysThatJoinWithoutAuditorsAreReadyOnlyWithTheirDeposits` (sim).
