# K177: homes that were away did not get the hashes that only far stand-ins had

**Fixed. Found by** reading, and later shown in a simulation.

**How it showed.** The first seven of 20 auditors for a head were down for longer than the window. Others stood in, and folded it. Its homes came back on their backups, and were ready without its root. The relays had dropped the head, and the log was dark.

**Cause.** After a window away, an auditor took old hashes only from the first five auditors of its shards (`beginTerm`, home/hashes.go). But any auditor may stand in.

**Wrong guess.** That it takes a backup from before the first cosignature. Any disk that old will do. It also hides while relays still have the head.

**Fix.** It takes them from every auditor that has folded anything, as after a change of the homes.

**Cost.** By reasoning, a start after a window away or a missed edition now goes through the old tiles of all auditors before it is ready. With up to five auditors nothing changes.

**Test.** `TestHomesOnOldBackupsTakeTheHashesThatOnlyFarStandInsHave` (sim).
