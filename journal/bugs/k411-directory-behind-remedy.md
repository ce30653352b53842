# K411: the guide's remedy for `DirectoryBehind` does not work

**Open. Found by** a test of a584703 on real processes.

**How it showed.** The guide says to save a member's `/v1/directory`. A running node refuses that file.

**Cause.** That route gives the short form.

**A fix to try.** Name `/v1/directory?shards=1` in docs/operating.md.

**Tests.** `TestTheGuidesRemedyForDirectoryBehindWorks` (sim) is expected to fail.
