# L5: pollen froze when witness calls ran ahead of the log's checkpoint

**Found by** an independent test of the clients.

**How it showed.** A log had every head witnessed, and its url served the head of six seconds ago. Pollen never moved again.

**Cause.** Only a polled head may be pollen. By the time of the poll, its cosignature had left the last eight, and a smaller tree is never cosigned anew. Polled heads were also sought only among the 16 largest.

**Fix.** Cosignatures wait until their head, or a larger one, is polled: up to the log's hourly budget, and 4,096 at most. The search for polled heads goes back as far.

**Cost.** Up to 1 MB of an auditor's memory for such a log. After a restart, pollen waits until the url reaches the pledged head.

**Tests.** `TestPollenFollowsACheckpointThatLagsBehindTheWitnessCalls` (sim).
