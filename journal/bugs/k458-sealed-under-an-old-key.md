# K458: a lying heir's junk pushed out an owner's dormant heads

**Found by** an independent test of [K245's fix](k245-bequeathed-junk.md), with one lying relay among 20.

**How it showed.** A relay lapsed once, so its heirs learned one of its keys. Later a log was unlisted. A lying heir sealed 9 MB of junk under that key and gave it back. The owner freed its acknowledged heads of that log.

**Cause.** An owner took any parcel that opened under a key of its own, and of dormant heads it kept the newest.

**Fix.** [Nothing is freed for room](k410-dormant-heads-freed.md). Once dormant heads fill a sixteenth of its share, an owner takes more only from its own disk, or if more custodians have the parcel than may lie. A refused parcel stays with its custodians.

**A wrong guess.** A proof that the owner sealed a parcel would not be enough. A custodian can keep true parcels after they are freed, and return them once their log is unlisted.

**Tests.** `TestWhatALiarSealsUnderAnOwnersOldKeyDisplacesNoDormantHead` (custody) also bounds the junk. `TestANewDiskGetsAllItsDormantHeadsBack` shows that true parcels are not refused.

**Cost.** A true parcel that few custodians have may wait there until its log is listed. Networks of up to six relays allow for no liar, so one could fill an owner's room there for the window.
