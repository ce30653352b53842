# K248: a liar filled a custodian past its budget

**Found by** an independent test with one lying relay, which put 1,445 MiB on a relay with a budget of 800.

**Causes.** The bound on unlisted owners was checked only when an account was opened, and did not count one that held a bare lock. And an account got a regular owner's full share by its name alone.

**Fix.** A full share needs the listed key. The bound is checked for each parcel, and for each sender by itself, so a liar no longer takes the places that an honest custodian needs. A bare lock cannot be entrusted.

**Cost.** None known.

**Test.** `TestOwnersThatOneRelayMakesUpShareOnePool` (custody). The rig's `fill-custody` shows it on real processes.
