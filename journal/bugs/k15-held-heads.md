# K15 and C5: a head that auditors only held was on no relay

**Found by** reading the design (K15), and then an independent test of the core on real processes (C5).

**How it showed.** With the log off, 20 forks were acknowledged and became unresolved. The three auditors lost their disks, and no relay failed. All 20 were gone.

**Cause.** Any receipt freed the parcel. Relays keep neither unresolved heads nor, in a storm, every conflicting one.

**Fix.** A receipt now means that the head has its proof on three disks, or else is on 3+f relays. The home deposits a head that has no proof in the safes of the relays at the head's spot,
and withholds the receipt until they have synced it. A relay asks the homes about its deposits every few seconds. It drops those that have a proof, and gives back those that are missing.
After a start it copies its deposits [from its neighbours](v3-safe-refill.md). Then, and after a new directory, it fetches them from the homes.

**What was tried.** Keeping the parcel in custody needs no new store. But the relay would have to offer the head again to learn its fate, and each offer may show its relay to a colluder. A dark log would also fill the busiest relay's custody in minutes.
Copies in the clear at the relay's own neighbours would name the relay. The few relays that make up for missing auditors would get all of a dark log's heads.

**Full safes.** A safe has a quarter of the disk budget, and one log at most half of that. Past it the home at first signed without the deposit, so the head was on no relay.
Now the receipt says so. It ends the offer and answers the ticket, but the relay parks the head: it stays in custody, and is offered again after four minutes, and then ever more seldom.
A log whose parked heads have an eighth of the room left for them gets `retry`, and its heads are still mixed. Heads that conflict with the mirror have an account of their own.
A restart forgets what is parked, so custody itself also stops any log at four fifths of the room that the others leave.

Withholding the receipt would have filled the mix's pool, and let one log stop them all. Closing a log at its first such receipt would have let it find its tag's relay by probing.

**What is left.** 83d7ee1 relays free such a head, and its auditors do not mark the receipt.

**Cost.** Three peer methods and a space in the store. Each unproven head costs 3+f more signature checks and a share of their syncs, and its receipt a round trip, or 2 s behind a silent relay; unmeasured. With fewer than 3+f relays in reach it gets no receipt. Proven heads cost nothing more.
Each new offer of a parked head may show its relay to a colluder. If all auditors lose it, it can take an hour to return. An honest log that is dark for long enough gets `retry` too, [until its deposits have their proofs](v4-closed-after-outage.md).

**Tests.** `TestAHeldHeadOutlivesAllAuditorsAndTwoRelays` and `TestAHeadThatTooFewRelaysTakeGetsNoReceipt` (sim). `TestALogThatOverflowsTheSafesLosesNoHeadAndShutsOutNoOtherLog` (sim) has the full safes.
