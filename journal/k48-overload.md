# K48: with too few cores the network falls behind

**Found by** the scenarios, whenever their machine was slow or shared. **Open.**

**How it shows.** Receipts take seconds, every relay's backlog grows, and forks and acknowledged heads miss a scenario's limits. A node that lost its disk can take over
a minute to be ready. A fork that the mirror cannot judge, from an address whose share of the pool is full, gets `retry` and depends on its client's next try.
When the load ends the backlog drains by itself: in one run on a loaded machine, 41,000 heads at the busiest relay took two and a half minutes.

**Cause.** Sixty relays and twelve auditors at 2,000 hand-ins a second need about 22 cores, and a relay acknowledges heads for as long as its pool has room,
however slowly the road takes them. Delay also makes work. A head that waits for its log for 2 s, be it only for want of CPU, goes to every auditor: 27% of a starved auditor's time in one profile.
Nearly every head gets a notice, and many a second offer.

A relay with a full pool has a live heap of 100 to 130 MiB, beside thousands of connections, under a limit of 200. In `random-faults` on 29 shared cores, the busiest relay then collected
garbage about once a second, one step of its mix took up to 39 s, and it got no receipt for 110 s, until the clients stopped. A smaller pool, or a truer count of what an entry costs, is the next thing to try.

**Tried.** The [brake](braking-the-road.md) ended the collapse, and [sharing it among clients](k57-starved-relay.md) lets the scenario pass on 22 cores. It still failed when the host took a third of 32.
The profiles of both roles are flat, so no single saving would do.

**Not tried.** Saying `retry` once the backlog would take longer than some seconds. That keeps the promise for acknowledged heads, but a fork that is turned away has reached an honest relay too.

**Test.** `TestSixtyRelaySet` (test/scenarios) runs unchanged, and is marked. `Report.Overload` excuses a run only if under 90% of its proofs came within 4 s, 99% of its hand-ins were acknowledged, and it missed nothing but limits on time.
Any other violation, a crash or a false report fails it. `TestOnlyLatenessOnACrowdedRoadIsOverload` (report) checks that. `TestSmall` has the same mark, since it fills the two cores that `go test ./...` may have. `TestTwoCoreSet` has no such mark.

A second reader found that the mark is still wider than the bug. In a run that has fallen behind, a lost head cannot be told from a late one, nor a node that never
returns from a slow one, since the run ends before the ten minutes. And a slower product falls behind like a slower machine. We looked for a sign of starvation in the kernel's counters,
but a run that passes leaves only 6% of the machine idle, beside its waits for the disk. The simulation, which counts no processor time, and `TestTwoCoreSet` must catch those cases.
