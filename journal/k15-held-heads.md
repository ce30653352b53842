# K15 and C5: a head that auditors only held was on no relay

**Found by** reading the design (K15), and then an independent test of the core on real processes (C5).

**How it showed.** With the log off, 20 forks were acknowledged and became unresolved. The three auditors lost their disks, and no relay failed. All 20 were gone.

**Cause.** Any receipt freed the parcel. Relays keep neither unresolved heads nor, in a storm, every conflicting one.

**Fix.** A receipt now means that the head has its proof on three disks, or else is on 3+f relays. The home deposits a head that has no proof in the safes of the relays at the head's spot,
and withholds the receipt until they have synced it. A relay asks the homes about its deposits every few seconds. It drops those that have a proof, and gives back those that are missing.
After a start or a new directory it fetches its deposits from the homes.

**What was tried.** Keeping the parcel in custody needs no new store. But the relay would have to offer the head again to learn its fate, and each offer may show its relay to a colluder. A dark log would also fill the busiest relay's custody in minutes.
Copies in the clear at the relay's own neighbours would name the relay. The few relays that make up for missing auditors would get all of a dark log's heads.

**What is left.** A safe has a quarter of the disk budget, and one log at most half of that. Past it the home signs without the deposit, so the head is at every auditor and on no relay.
Withholding the receipt would fill every relay's custody, and let one log stop them all. This is the overflow of K67.
A head that was acknowledged as settled, of a log with no URL, and that only ever came as a witness call, leaves the relays after the window.

**Cost.** Three peer methods and a space in the store. Each unproven head costs 3+f more signature checks and a share of their syncs, and its receipt a round trip, or 2 s behind a silent relay; unmeasured. With fewer than 3+f relays in reach it gets no receipt. Proven heads cost nothing more.

**Tests.** `TestAHeldHeadOutlivesAllAuditorsAndTwoRelays` and `TestAHeadThatTooFewRelaysTakeGetsNoReceipt` (sim). `TestALogThatOverflowsTheSafesShutsOutNoOtherLog` shows what is left.
