# I14: a restarted relay said ready though its parcels' escrow was for a removed relay

**Found by** a reading of the custody code that followed [I10](i10-escrow-for-former-relays.md), and then shown on real processes.

**How it showed.** One of four relays stopped cleanly with 100 heads waiting. An edition replaced another. The first came back while two relays were down, could not reseal, and said ready.
The two returned and all four gave 200. The owner and one custodian were then lost at once, and with them all 100 heads.

**Cause.** A running relay stays unready from a removal until an epoch has made its copies. One that starts under the new edition has seen no removal, and waited only for its first epoch, whether or not that succeeded.

**Fix.** The parcel itself shows whom its escrow is for. When a relay takes one back, it tries to unmask each share with its secrets for the listed relays. If a share is for none of them,
or the parcel lacks the escrow that the directory calls for, the relay is unready until the parcel is replaced.

**What was weighed.** Waiting for a successful epoch at every start is simpler. But a relay that restarts beside one dead relay of three, or two of four, would then never be ready, though its parcels are no worse off than before.

**The rest, fixed later.** With three relays, or seven and more, parcels have no escrow, so such a relay still said ready. Every parcel has the serial of its edition, and that has replaced the unmasking:
one from another edition keeps its owner unready until it is sealed again. `TestARestartedOwnerWithoutEscrowIsUnreadyUntilItHasMovedItsParcels` (custody) fails without that.

**Cost.** A relay that starts after any edition is unready for as long as it has too few custodians.

**Tests.** `TestARestartedOwnerIsUnreadyWhileItsEscrowIsForARemovedRelay` (custody) fails without the fix. `TestARestartBesideDeadRelaysEndsReadyIfNoneWasRemoved` bounds the wait.
On real processes the case above now gives 503 until the two relays are back, and loses nothing.
