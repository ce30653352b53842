# K432: during an overlap, new disks said ready without the old key's pledge

**Found by** an independent test of [K350's fix](k350-new-key-forgets-pledge.md).

**How it showed.** An auditor lost its disk, and got a new key. Before it started, the other nodes got new disks in turn. It then cosigned a fork.

**Cause.** A holder copied only the pledge of the entry's `key`, which had none yet.

**Fix.** A holder that finds none copies that of the `old_key`, with the same waits.

**Cost.** One more round of calls at each holder when a new key is listed; not measured.

**Tests.** `TestNewDisksCopyTheOldKeysPledgeDuringAnOverlap` (witness).
