# E13: new disks in turn lost the archive of a removed log

**Found by** an independent test of the fix of [Q8](q8-settled-heads.md), on real processes.

**How it showed.** With one auditor, b7e22d2 had folded heads of ten logs. After the upgrade an edition removed two logs, and the relays and then the auditor got new disks.
The two were listed again and went dark. None of their 10 rivals was proven.

**Cause.** Archives were traded only for listed logs. A relay found an archive through its mirror, and has no mirror of a removed log.

**Fix** (`mirror/archive.go`, `mirror/archivist.go`). Both sides trade the archives of every log whose key the directory names, listed or former.

**Cost.** A removed log keeps its share of the relays' room for archives.

**Test.** `TestWithOneAuditorTheArchiveOfAnUnlistedLogOutlivesNewDisksInTurn` (sim).
