# Q6: an edition that replaced all auditors stayed at one relay

**Found by** an independent test of the operator's tools.

**How it showed.** The keeper swapped the only auditor, and pushed to one relay. The other relays went on with the removed auditor, said ready, and gave it five forks that the listed one never got.

**Cause.** Editions travelled only with the feed, and relays trade that with each other only when they lack an auditor. Each side had one.

**Fix.** After a new edition, a relay compares editions with the next three relays, and tries each until it has answered (`feed/spread.go`).

**Cost.** Three short connections for each relay and edition. No message changed. Relays of the last release take the edition, but do not pass it on.

**Test.** `TestAnEditionThatReplacesTheOnlyAuditorReachesEveryRelay` (sim).
