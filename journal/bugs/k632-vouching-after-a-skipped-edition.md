# K632: empty disks vouched for a used key

**Found by** an independent test of [K25's](k25-one-key-two-branches.md) fix.

**How it showed.** Edition 2 listed an auditor's key, which cosigned. All data folders were lost, and the relays started from their files of edition 1. The keeper signed and pushed edition 3, and the key cosigned a fork.

**Cause.** A holder took any key that was new to it for newly listed, if the edition was signed since its start. It had skipped the edition that listed the key.

**Fix.** It vouches only if the edition has the next serial (`seesListing` in `pledge/unused.go`).

**Cost.** If too many holders skip an edition, a key listed then that loses `data/new-key` before its first pledge needs its operator.

**Test.** `TestEmptyDisksThatSkipAnEditionVouchForNoKey` (witness).
