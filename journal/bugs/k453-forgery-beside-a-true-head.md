# K453: a forgery beside a true head kept all relays unready

**Found by** an independent test of the fixes in custody, with one lying relay among 20. The fixes of [K233](k233-former-custodians.md) and [K247](k247-left-parcel.md) caused it, and no release had it.

**How it showed.** The liar entrusted each relay a parcel with a future serial, a forged head and a true head of an unlisted log. After its removal, none got ready.

**Cause.** The serial kept the parcel from being adopted, the forgery from being passed on, and the true head from being worthless. So it stayed misplaced.

**Fix.** No honest owner seals a forgery, so readiness waits for no parcel that has one. Its true heads are still mixed.

**Test.** `TestAForgeryBesideATrueHeadKeepsNoRelayUnready` (custody) fails without the fix.

**Cost.** None known.
