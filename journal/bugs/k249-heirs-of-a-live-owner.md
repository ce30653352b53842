# K249 and K163: a custodian waited for the heirs of a live owner

**Found by** an independent test with one lying relay among 20. K163 was seen earlier, in two of about 330 first starts beside a liar.

**How it showed.** A custodian that had cut the liar off was unready for 138 s after a plain restart. One cut link does the same.

**Cause.** It took the owner for silent. The other custodians said that it lacked parcels, and no heir ever came.

**Fix.** A fellow no longer reports a lack once the owner has been at work there a lease after the asker's start. By then the owner has missed that custodian, and answers for its own copies.
An owner also gets no second leave until it has been at work again, or a liar could have chained them.

**What was weighed.** Not waiting for a banned owner would be quicker. But honest nodes have banned each other before, and their parcels count.

**Tests.** `TestACustodianThatIsCutOffFromALiveOwnerWaitsForNoHeir` and `TestAnOwnerThatDoesNoWorkCannotRenewItsLeave` (custody) fail without the fix. On real processes the restart takes 18 s.
One of K163's two cases was in this wait. The cause of the other is not known, and the 330 starts were not repeated.

**Cost.** A relay that stops again within a lease of its start gets only the rest of its first leave. One message gains a field.
