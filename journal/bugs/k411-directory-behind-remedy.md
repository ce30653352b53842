# K411: the guide's remedy for `DirectoryBehind` does not work

**Found by** a test of a584703 on real processes.

**How it showed.** The guide says to save a member's `/v1/directory`. A running node refuses that file.

**Cause.** That route gives the short form.

**Fix.** Name `/v1/directory?shards=1` in docs/operating.md.

**Cost.** None.

**Tests.** `TestTheGuidesRemedyForDirectoryBehindWorks` (sim).
