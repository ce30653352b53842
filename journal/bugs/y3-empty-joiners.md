# Y3: relays that joined side by side said ready with empty safes

**Found by** an independent test of the latest fixes, on real processes.

**How it showed.** One edition added 24 relays to 3. The first three got new disks in turn, each once all were ready, and then the auditors lost theirs. Up to 17 of 60 acknowledged forks were gone, and up to 20 if the auditors were stopped meanwhile.

**Cause.** A joining relay copied only from its neighbours. These had joined too, and their empty answers counted as given. A relay that was down during the change did not know of it at all.

**Fix.** An unfilled safe starts each page with an empty head, which f14c0f3 passes by. If over f neighbours answer so, a relay needs the homes before it is ready, or else all but two of the ring's relays: a deposit has 3+f keepers, so an honest one is among them.
It skips that under a network's first edition, and after a [small change](y4-relay-change-waits-for-homes.md) if it was filled before. A safe stores the ring that it was filled under (`home/moves.go`), so a restart forgets no change.

**What failed.** A first fix asked only the homes, and gave up after 15 s, since a new network without auditors looks the same. Asking every relay was thought too dear, but feeds visit them all every few minutes anyway.

**Limits,** by reading. A neighbour that runs f14c0f3 never says that it is unfilled. A store of an earlier release has no ring until its first start under this one.

**Cost.** Such a relay waits for a scan of the homes' copies, or without auditors for 15 s and a call to each relay, 32 at a time. With the auditors and three relays silent it stays unready until one answers or leaves the directory. Hand-ins do not wait.
The ring takes one key of 34 bytes a relay, which earlier releases ignore.

**Tests.** `TestManyRelaysThatJoinAreReadyOnlyWithTheirDeposits`, `TestManyRelaysThatJoinWithoutAuditorsAreReadyOnlyWithTheirDeposits`, `TestManyRelaysThatJoinWaitWhileEveryHolderOfTheirDepositsIsAway` and `TestRelaysThatWereDownWhileManyJoinedAreReadyOnlyWithTheirDeposits` (sim).
