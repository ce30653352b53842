# K12: pending heads outlived their key

**Found by** an independent test of the relay (`relay/removed-key`, `relay/removed-key-shadow`, `relay/removed-key-pool`).

**How it showed.** After a log's key was removed, the mix still sent its heads on, and they filled the pool. Such a head also hid the same fork, acknowledged under a listed key.
The redesign passed two of the scripts only because the next hop refuses such heads, and the pool has a reserve.

**Cause.** The pool was never checked against a new directory, and the mix and custody both let one copy of a head stand for all.

**Fix.** The mix drops a head whose key is gone, and never sends one. Custody keeps copies with different signatures apart: an epoch could replace the good copy by the stale one, which no script showed.

Custody also dropped such heads after three minutes, so an edition that left a log out by mistake lost them (part of K8). They are now dormant: sealed, copied and inherited like
the others, and verified again under each new directory.

**What was tried.** Keeping all dormant heads would let a stolen key fill custody for good. After three minutes they may take a sixteenth of an owner's disk share, and go once the directory has stood for `window`.

**Cost.** Two quick hashes for each head that is sealed, and a pointer comparison in the mix; unmeasured. Dormant heads past that bound are dropped.

**Tests.** `TestAHeadOfARemovedKeyIsNotPassedOnAndHidesNoOtherCopy` (mix); `TestACopyUnderARemovedKeyReplacesNoneUnderAListedKey`, `TestHeadsOfAnUnlistedLogGetNewCopiesAndWake` and `TestDormantHeadsTakeLittleRoom` (custody).
