# K54: two editions under one serial, a clock read once, and cgo

**Found by** reading the docs, which admitted all three.

## A node reads the clock only at its start: open

A node that started before its machine had the time, or whose machine slept, stays wrong until a restart. That is by design, so that a
clock that jumps about cannot squeeze two hours of a log's heads into one. Following a step that had lasted for five minutes was built, and [undone](m4-following-the-clock.md).
Ending the node instead was rejected: nothing restarts the nodes of `treepollen up`.

**Test.** `TestAClockThatIsCorrectedAfterTheStartIsFollowed` (clock) is marked as a known bug.

## Built with cgo, a relay could pass 256 MiB

Pebble then takes its cache and memtables from `malloc`, which Go's limit does not count. Such a build now lowers the limit by 32 MiB.
The excess itself was not reproduced, so the fix rests on reading. `TestFloodsNeitherFillARelayNorKeepClientsOut` passes with both builds.

**Cost.** Such a relay collects garbage more often near its limit; unmeasured.
**Test.** `TestWhatAFullStoreTakesFromMallocIsAllowedFor` (kv) checks the allowance, not the process's size.

## Two editions under one serial: open

It takes a keeper who signs from two copies of the folder, or from an old backup. Nodes that took different editions keep them until the next.

Letting the edition with the greater signature win would make them agree, and was rejected without being built. A keeper with an old backup is now
refused by every node that has the first edition. With a tie-break, half of such editions would silently undo the first, and pass by the limit on
removed nodes. Any relay that was once shown an abandoned edition could do the same. Serials from the clock would prevent the case, but break
whatever expects 1, 2, 3. A real fix has each edition name its predecessor, which changes the format.

The refusal now says that two editions exist, and that the keeper must sign again. Nodes do not notice the split among themselves.

**Test.** `TestTwoEditionsUnderOneSerial` (directory) is marked as a known bug, and checks that the next edition mends the split.
