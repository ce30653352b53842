# K47: cosigning or pollen stopped in silence

**Found by** independent tests of the operator's tools and of the clients (`operator/keeper_serial_restarts`, `operator/slow_poll_sticks`, `clients/ct-idle-pollen`).

| It stopped | Cause | Fix | Test |
|---|---|---|---|
| when a new keeper began at serial 1 | A pledge with a higher serial meant an old directory. | A pledge names the directory's key, and serials compare only under one key. | `TestPledgingGoesOnWhenANewDirectoryKeyStartsAtSerialOne`, `TestAPledgeOfStoreFormatTwoStillBinds` (pledge) |
| after a long `poll` was corrected | The witness slept out the old interval. | A new directory wakes it. | `TestCosigningResumesWhenALongPollIsCorrected` (witness) |
| at a restarted relay with 4,000 logs | All cosignatures came in one message, which was too large. | They come in pages. | `TestTheCosignaturesOfThousandsOfLogsComeInPages` (witness) |
| for an idle CT log, after 14 days | Only the first polled head of a tree could be pollen. | A polled CT head of a later four-day era replaces it. | `TestThePollenOfAnIdleCTLogIsRenewed` (sim) |
| when a log's key was replaced and its tree stood still | The same message is no new head, so nodes kept the copy that no longer verified. | A polled head replaces such a copy, and the mirror's tip. A tip that a node cannot verify no longer holds up other logs. | `TestPollenComesBackWhenALogSignsItsStandingTreeWithANewKey` (sim) |

**Cost.** A pledge has one more field; those of store format 2 still bind. An idle CT log has one more public head in four days. The pages were tested alone, not with 4,000 logs on real nodes.
