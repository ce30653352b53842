# K172: one liar too many among a relay's custodians loses its heads

**Fixed up to 80 relays, open above.** Known from the docs of a584703.

Liars confirm a parcel first and keep nothing. The owner and the one honest custodian that confirmed then lose their disks, and the acknowledged head is gone.

**Cause.** The number of copies allowed for 5% liars, rounded down, at places that are not too unlucky. Two liars put 55% of networks of 30 relays at risk.

**Fix.** `CustodyFor` rounds up: each row of its table up to 100 relays begins 19 relays earlier. No network of 20 to 80 relays is at risk, wherever its liars stand.

**Cost.** From 21 to 39 relays a parcel goes to 8 custodians instead of 6, and an owner's share of each disk is a quarter smaller. From 41 to 99 a key has two or three holders more, except at 60 and 80.

**Still open.** With 400 relays, 0.59% of networks have a relay at risk. To bear 20 liars at any places, a parcel needs 22 synced copies, and a key 42 synced shares, of which 21 open it.
A lock has 32 slots, and each relay's work would grow in step with the network, which `TestANodesLoadGrowsFarSlowerThanTheNetwork` forbids. That is calculated, and was not built.
Settling and the store still size by `f`, which is 1 up to 39 relays.

**Tests.** `TestAHeadOutlivesTwoCrashesThoughLiarsCrowdAmongItsCustodians`, `TestUnderOnePercentOfNetworksHaveARelayAtRisk`. Expected to fail: `TestAHeadOutlivesTwoCrashesAtTheUnluckiestRelayOfFourHundred` (all custody).
