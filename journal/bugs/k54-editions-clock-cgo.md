# K54: two editions under one serial, a clock read once, and cgo

**Found by** reading the docs, which admitted all three.

## A node read the clock only at its start: fixed

A node that started before its machine had the time, or whose machine slept, stayed wrong until a restart. Following a step at once was built, and [undone](m4-following-the-clock.md).
Now the node's clock runs 5% fast or 1% slow until it agrees with the wall clock. It never steps, so no wait ends at once and no two hours of a log's heads fall into one.

**Cost.** Meanwhile, times that are measured by that clock are off by as much. An hour takes 20 hours to make up, or 100 to lose.

**A step of over five minutes** is followed by starting anew within the process, as for a new key. The clock steps between the two lives, which is no different from a restart.

| Way | Against it |
|---|---|
| End the process | Nothing restarts the nodes of `treepollen up`. |
| A `problem` that asks for a restart | The node stays wrong until somebody reads it. |
| Start anew at any large step | A wild step would fold every head early. |
| Compare with other nodes' own clocks | After a machine with a whole network has slept, all are wrong alike. |
| Start anew once the step has lasted 15 to 30 minutes, and most of up to seven auditors' machines agree | Chosen (`daemon/clockstep.go`). |

A node asks only after such a step. It is wrong for that half hour, and says so. A wild step that all those machines share, and that lasts, is followed.

**Tests.** `TestAClockThatIsCorrectedAfterTheStartIsFollowed`, `TestAWildClockThatIsSoonMendedLeavesNoTrace`, `TestAClockThatWasAYearBehindAtTheStartIsFollowed` (clock), `TestANodeStartsAnewOnlyForAStepThatLastsAndThatOtherMachinesShare` (daemon).

## Built with cgo, a relay could pass 256 MiB

Pebble then takes its cache and memtables from `malloc`, which Go's limit does not count. Such a build now lowers the limit by 32 MiB.
The excess itself was not reproduced, so the fix rests on reading. `TestFloodsNeitherFillARelayNorKeepClientsOut` passes with both builds.

**Cost.** Such a relay collects garbage more often near its limit; unmeasured.
**Test.** `TestWhatAFullStoreTakesFromMallocIsAllowedFor` (kv) checks the allowance, not the process's size.

## Two editions under one serial: fixed, up to a limit

It takes a keeper who signs from two copies of the folder, or from an old backup. Peers compared only serials, so nodes that took different editions kept them until the next.

**Fix.** `sign` writes its time into the edition, as `signed_at`. Every 30 s a node compares a digest of its edition with its auditors' (`editions.compare/1`), and they trade two that differ.
The order is total: more hand-overs, then the later time, then the greater signature. So no replay leads back. A node of an earlier release refuses the new call, and keeps its edition.

A tie-break for every way in was rejected: a keeper with an old backup would silently undo the edition in use. So a push, or a file, with the node's own serial is still refused.

**A limit.** A node does not take the later edition if that would remove more than two relays or auditors at once, or change the salt, since that can lose heads. Its `problem` says that the keeper must sign again. At first only its log did: 14 real nodes, split eight to six, lost none of 30 heads, but all looked well.
Taking the earlier one instead would make the order depend on the pair, and three editions could then chase each other.
Where each edition lacks three of the other's nodes, either choice can drop the only copies of a head. Staying apart costs only time, and only the keeper can sign an edition that has both sets.

**Cost.** One small call to each followed auditor every 30 s. A relay that was shown a later edition, which honest nodes refused, can spread it; the keeper did sign it.
What nodes note by serial does not see the switch: an auditor pledges to changed keepers only with its next pledge. Clients keep their edition until the next serial.

**Tests.** `TestNodesWithTwoEditionsUnderOneSerialComeTogether` (editions) and `TestTwoEditionsUnderOneSerial` (directory).
