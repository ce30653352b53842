# K222: parcels whose key was gone were kept and asked for without end

**Found by** a reading of an eased test, `TestInheritedHeadsAreInCustodyAgain`.

**How it showed.** When an owner was lost together with its key holders, its custodians asked for the key six times a lease, for good.

**Cause.** An heir could not tell a key that was gone from one that was late.

**Fix.** [It now can](k232-leaving-key-holders.md). Once the owner is removed and every relay has given what it has, the heir asks twice a lease. It deletes the parcels when shares would be erased too:
after `window`, and at least a day.

**What stays.** Parcels are kept while their owner is listed, since it can open them if it returns. So are those with escrow, which a relay that is listed again could open. A restart begins the count anew.

**Test.** `TestAParcelWhoseKeyIsGoneIsSeldomAskedForAndGoesInTheEnd` (custody) fails without the fix.

**Cost.** An owner that is listed again after more than that time no longer gets those parcels back.
