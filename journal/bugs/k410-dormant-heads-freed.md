# K410: an owner frees acknowledged heads of an unlisted log

**Open. Found by** reading custody for K245. It has not been run on real processes.

**How it showed.** A relay with a disk budget of 32 MiB acknowledges 90 heads of 7 KB. Their log is unlisted for some minutes, the relay restarts, and the log is listed again. 54 of the heads are pending nowhere.

**Cause.** Thirty epochs after an edition, three minutes by default, `dormantRoom` gives dormant heads a sixteenth of the disk share. `plan` frees the rest, though they were acknowledged.

**A fix to try.** Keep an owner's own dormant heads for the whole window, and count them against its room for new ones. `TestDormantHeadsTakeLittleRoom` asks for today's bound, so it needs a replacement.

**Tests.** `TestAnOwnerKeepsItsAcknowledgedHeadsWhileTheirLogIsUnlisted` (custody) is expected to fail.
