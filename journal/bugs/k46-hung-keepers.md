# K46: hung keepers held witness calls for 20 s

**Found by** an independent test of the auditor (`auditor/keepers`).

**How it showed.** With 14 logs calling at once, the last got its 503 after 14 to 22 s.

**Cause.** Each call waited without limit for its turn, and then two seconds for the keepers.

**Fix.** One deadline of two seconds covers the turn, the recall and the pledge. The calls to keepers outlive it.

**Cost.** A call behind others on a slow network gets 503 where it would have succeeded later. Its head is public by then or by [K17](k17-refused-calls.md).

**Tests.** `TestHungKeepersCostEachCallTwoSeconds` (witness).
