# K283: the loss of one of three zones stops cosigning and the pollen

**Open. Found by** a test of a584703 on real processes.

**How it showed.** Six relays and three auditors are in three zones. Without one zone, the two auditors that are left prove the log's next head, and the pollen stands still. `directory show` lists no such risk, and no node has a `problem`.

**Cause.** By reading: `PledgeHolders` ignores zones, so one zone can take an auditor's quorum of holders. `harmsOfLosing` ignores that quorum.

**A fix to try.** Spread the holders over the zones, with a hand-over from the former ones. Where that cannot be done, `show` and the auditor should say so.

**Tests.** `TestThePollenMovesWithoutAZoneThatMayBeLost` (sim) is expected to fail.
