# K232: heirs did not ask leaving key holders

**Found by** an independent test of editions, on real processes.

**How it showed.** One edition removed a relay and marked its key holders as leaving. All said ready, the leavers were deleted, and the removed relay's acknowledged fork was lost.

**Cause.** Heirs asked only the ring, which has no leavers. Once they had gone round it, they called an unopened parcel settled, whether or not anybody had answered.

**Fix.** Heirs ask leavers for shares, and entrust escrow to them. A key holder says when it has shares and has yet to find the lapse. An heir with a parcel from an earlier
[layout](k230-large-parcels-stay.md) is unready while more relays are silent or undecided than may lie, and names them.

**What was weighed.** Staying unready for every unopened parcel would let one liar, which deals no shares, hold its custodians up for good. So a parcel stops counting once the answers show
that no honest relay can help to open it. It stays on the disk, and is given back if its owner lives.

**Tests.** `TestHeirsGetTheSharesOfLeavingKeyHolders` and `TestAnHeirWaitsForKeyHoldersThatAreDown` (custody) fail without the fix.

**Cost.** An heir stays unready until dead key holders are back or removed. Two messages gain a field each, which older nodes pass over.
