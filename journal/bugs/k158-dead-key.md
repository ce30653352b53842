# K158: a node waited for its turn under a key that no longer counted

**How it showed.** `zones/all-rekeyed` ends the overlap after 35 s, and 60 relays spread their switches over 60 s. Those that had not switched took the second edition and slept on, unheard by any peer.
Their leases lapsed, so heirs saw their pending heads. A stolen key, which gets no overlap, left its node deaf for as long: up to seven minutes among 400 relays.
The scenario had been made longer, which hid this. It has its first timing again.

**Fix.** The wait ends as soon as the directory lacks the key in use. The spread is also 0.4 s a node, since a relay's new start takes about a second. These were not measured apart.

| 600 hand-ins a second, eight cores, one run each | Worst fork | Acknowledged in 5 s | Slowest |
|---|---|---|---|
| before | 29.4 s | 98.5% | 28.7 s |
| after | 8.7 s | 100% | 3.2 s |

**Test.** `TestANodeWaitsForItsTurnOnlyWhileItsOldKeyCounts` (daemon).
