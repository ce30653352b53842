# I2: a dead auditor's successor never asked the relays that had its copies

**Found by** an independent test of the operator's tools.

**How it showed.** The only auditor died. One edition added eight relays, and the next replaced the auditor. It said ready without 15 of 31 acknowledged heads, which two running relays still had.

**Cause.** The new relays came first on the ring, and auditors asked and heard only the first eight. The check of [T4](t4-grow-and-swap.md) sees one edition, and relied on the new relays [being ready](i3-spares-ready-without-copies.md) only with their copies.

**Fix** (`home/restore.go`, `keeper.go`). An auditor on an empty disk that joins an old network, and hears no restored auditor, asks every relay before it is ready.
It then takes copies from any relay, as an auditor always does while there are under three. So a relay that was silent brings its copies later.

**Cost.** One call or more to each relay in that case. Any relay, not just eight, may then bring such an auditor 100 verified heads a second. No message changed.

**Test.** `TestADeadAuditorsSuccessorsGetTheCopiesOfRelaysThatOthersHaveDisplaced` (sim).
