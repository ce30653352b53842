# K170: a settled head is acknowledged after its copies are lost

**Open. Found by** a trial of K105's fix, on real processes.

**How it showed.** All nodes but one relay are destroyed. After 75 s it still says `durable` to the log's current head, which is on one disk. In the simulation it does so after five minutes.

**Cause.** `settle` (feed/settle.go) marks a head once, and `courseOf` reads the mark as a present fact.

**A fix to try.** Note when a quorum last answered `Holds`, ask again while idle, and let `public.Settled` lapse without an answer. Settle heads anew when a neighbour has a new disk. A lone relay would then say `retry` to current heads.

**Tests.** `TestNoSettledHeadIsAcknowledgedOnceItsCopiesAreLost` (sim) is expected to fail.
