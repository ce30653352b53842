# K544: any relay could report any node as lost

**Found by** reading the store's `serveGreet`. After such a report, one failed call makes a node lost at once, without the usual 15 s.

**Cause.** A greeting's `Lost` was believed whoever sent it.

**Fix.** A report counts only if an honest node could have made it: the sender holds a shard in which the greeted node may stand in for the lost one.

**Test.** `TestALossIsReportedOnlyToANodeThatCouldStandIn` (home).

**Left.** A lying holder can still hasten stand-ins for the nodes of its own shards, which in a small network are all. That costs spare copies, and only after a call has really failed.
