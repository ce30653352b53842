# K191: an all-clear could be false

**Found by** reading the docs of a584703, and shown in the simulation.

**How it showed.** An auditor that was cut off with one relay stayed ready and reported no fork, while the majority had proven one. So did an auditor on a new disk, if most auditors and relays had new disks and the rest were down.

**Cause.** A running auditor stayed ready while it reached any peer. And a majority of empty relays counted as a new network, even for an auditor whose key had been used.

**Fix.** An auditor that reaches no majority of auditors pings its sample of relays, and is not ready unless half answer (`feed/cutoff.go`). Only an auditor with `data/new-key` takes empty relays for a new network. One without it, that finds no intact disk, waits for everyone whom it asks. Its `problem` names the silent.

**Cost.** Up to 15 pings every 2 s, while most auditors are out of reach. After most relays have lost their disks, a restarted network needs its dead relays back, or removed from the directory. So does a new network whose auditors' folders came without `data`.

**Limits.** It takes some seconds to notice a partition. Where one side has most auditors and the other half of the relays, both stay ready, and neither knows the other's forks. The large side never knows those of the small one: to it, that looks like dead nodes. An auditor with a new key cannot tell a wiped network from a new one. For backups, see [K173](k173-backup-passes-for-whole.md).

**Tests.** `TestAnAuditorThatReachesOnlyOneRelayGivesNoAllClear`, `TestNewDisksGiveNoAllClearWhileTheNodesWithAForkAreSilent` (sim).

**The list of forks** still gave an all-clear there, as an independent test found on real processes. It now answers 503 if it is empty, and is `partial` otherwise. For about 0.4 s after a healing, the auditor can be ready before it has the fork.
