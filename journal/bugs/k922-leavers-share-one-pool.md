# K922: many leavers with backlogs stay unready

**Open. Found by** an independent test of [K920's fix](k920-a-leavers-third-copy.md), on real processes. That fix lowers the backlog at which it begins.

**How it showed.** Nine relays shrank to three, with a `disk_budget` of 16 MiB and 11,900 heads that waited for a crowd. One leaver stayed unready until a crowd came. Before the fix all were ready; at 8 MiB neither build was.
Its 503 names the relays that it waits for, and not that they are full. Scaled to the default budget, it takes about 550,000 pending heads; that was not run.

**Cause.** A leaver is no regular owner at any custodian, so all leavers share the pool of an eighth of its budget. Where three stay, each must hold all their parcels.

**Fix.** None was tried. K920's stays, since it ends a loss and this only delays a removal.

**Test.** `TestLeaversFindTheRoomThatTheyHadBeforeAtThoseThatStay` (custody) is expected to fail. It shows the refusal of room, and not the wait.
