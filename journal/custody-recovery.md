# Custody: explicit frees, and a key that the owner can derive

## The problem

The starting design had the lease name the owner's parcels. An owner that comes back on an empty disk, while the custodians
of one parcel are cut off, would later renew a lease that leaves that parcel out. If "not named" means "free", an acknowledged
head is gone. If it means "lapsed", heirs read the heads of a live relay. This was found on paper, and neither was built.

## What was chosen

**The custodian names the parcels.** Each lease reply lists what it holds, and the owner frees only names that it has itself
retired. An unknown name is fetched, opened and resealed first. Recovery is then the normal path, with no start-up mode, and
the owner keeps no record of holders on disk. A custodian that the owner has forgotten sends a reminder after half a lease.

A digest in place of the list was considered and dropped: an idle owner has about two parcels, and for a busy one a name is
16 bytes beside a parcel of at least 2 KiB.

**The parcel's secret is derived from the owner's private key and a salt.** With a random key, the owner would need f+1 shares
back, so custodians would need a call that returns shares. Now one copy is enough and there is no such call. The price is that a
stolen relay key opens old parcels. An owner is a name with a key, so a relay that comes back with a new key lets its old
parcels lapse to heirs.

**Every epoch reseals.** Topping up a lost copy would mean keeping shares and tracking which relay has seen which. Resealing was
needed anyway, since a pending head is sealed on every hand-in. So it also replaces copies and follows the ring. An epoch seals
a parcel even when nothing waits, which hides from custodians whether anything does. Large parcels that are still mostly needed
stay, or a long wait for a crowd would rewrite everything every 10 s.

One trap was avoided on paper. Dropping a new parcel because an older, kept one has the same head is wrong: the older one's
copies may have been lost before the new acknowledgement, unnoticed so far. Heads only rely on newer parcels.

## How it was checked

The product was broken on purpose in these ways, and the package's tests caught each:

| break | caught by, among others |
|---|---|
| free every name that the owner does not know | `TestHeadsOutliveDirectoriesThatDiffer` |
| free once the replacement is on the owner's disk | `TestTheLastOfThreeRelaysAdoptsAndKeeps` |
| a custodian does not sync | `TestAcknowledgementWaitsForTheSyncs` |
| acknowledge one copy early | `TestTooFewCopiesFailsQuicklyAndRecovers` |

The random fault test at first missed the unsynced custodian, because some copy always stayed in a running process. It now also
cuts the power of all relays at once, and catches it.
