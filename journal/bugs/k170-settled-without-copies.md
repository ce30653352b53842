# K170: a settled head is acknowledged after its copies are lost

**Open. Found by** a trial of K105's fix, on real processes.

**How it showed.** All nodes but one relay are destroyed. After 75 s it still says `durable` to the log's current head, which is on one disk. In the simulation it does so after five minutes.

**Cause.** `settle` (feed/settle.go) marks a head once, and `courseOf` reads the mark as a present fact.

**Tried, and backed out** (574c468). Each hand-in waited for a recount: calls to the neighbours that began after it came, and name no client's head. A reply gave the neighbour's tenure, which a new disk, a backup and folding all change. A head that was not confirmed was sealed. That passed the marked tests of this bug, K239 and K105, but brought four bugs of its own:

- One neighbour whose syncs took 1.5 s turned 199 of 216 settled hand-ins into `retry`, and stopped the pollen. An independent test found that on real processes. A recount also asked about new entries, and so waited for a sync; and it shared `countServing` with the settler's calls.
- Five recounts a second cap each connection at five hand-ins a second. At 1,650 a second, a proxy with 128 connections fell behind.
- After a restart, confirming old entries filled a link of 1.5 Mbit/s, and began anew at each timeout. 148 of 150 new heads got `retry`.
- On four full cores, `two-cores/flood-replay` missed its 10 s: 16.5 s with 50 recounts a second and 12.7 s with five, against 7.7 s without. The cause is not proven.

A slow disk is more common than the loss of all neighbours, so the attempt was undone.

**Left to try.** Let the recount ask only for the tenure, under a counter of its own, and confirm entries in the background. The rig's liars should lie to it too.
Four tests demand `durable` from a lone relay, and must change with it: the three in that commit, and `TestRelayWithoutCustodiansSaysRetryAndStillMixes` (e2e).

**Tests.** `TestNoSettledHeadIsAcknowledgedOnceItsCopiesAreLost` (sim) is expected to fail.
