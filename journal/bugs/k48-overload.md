# K48: with too few cores the network falls behind

**Found by** the scenarios, whenever their machine was slow or shared. **Open.**

**How it shows.** Receipts take seconds, every relay's backlog grows, and forks and acknowledged heads miss a scenario's limits. A node that lost its disk can take over
a minute to be ready. A fork that the mirror cannot judge, from an address whose share of the pool is full, gets `retry` and depends on its client's next try.
When the load ends the backlog drains by itself: in one run on a loaded machine, 41,000 heads at the busiest relay took two and a half minutes.

**Cause.** Sixty relays and twelve auditors at 2,000 hand-ins a second need about 22 cores, and a relay acknowledges heads for as long as its pool has room,
however slowly the road takes them. Delay also makes work. A head that waits for its log for 2 s, be it only for want of CPU, goes to every auditor: 27% of a starved auditor's time in one profile.
Nearly every head gets a notice, and many a second offer.

A relay with a full pool has a live heap of 100 to 130 MiB, beside thousands of connections, under a limit of 200. In `random-faults` on 29 shared cores, the busiest relay then collected
garbage about once a second, one step of its mix took up to 39 s, and it got no receipt for 110 s, until the clients stopped. [F13](f13-floods-together.md) has since cut its connections, and the tickets of heads that found no room. What that does here is not measured.

**Tried.** The [brake](../braking-the-road.md) ended the collapse, and [sharing it among clients](k57-starved-relay.md) lets the scenario pass on 22 cores. It still failed when the host took a third of 32.
The profiles of both roles are flat, so no single saving would do.

A starved relay spends most of its core on clients, since receipts and the mix give way to them every half millisecond. We let them work for as long as they had waited.
With the busiest of four relays on a quarter of a core and its pool full, three pairs of runs gave 78, 91 and 219 receipts a second, against 114, 110 and 218, and up to 7% fewer acknowledgements.
So that was undone. Slowing the acceptance of connections showed no gain in one noisy run.

**Rejected by reasoning.** Saying `retry` once the backlog would take longer than some seconds. That keeps the promise for acknowledged heads, but a fork that is turned away has reached an honest relay too.

**At its worst.** `random-faults` once ran beside other work that kept the 32 cores at a load of about 200, through its overtime too. Leases lapsed with no fault, and 531 of 5,692 followed heads and one of 84 forks were not out at the end, some after over eleven minutes.
The busiest relay reached 506 MiB. We did not find out whether the rig's simulated disk accounts for that, or whether those heads were still in custody.

A later run of it, at a load of about 95, held all five promises: the last fork was out after six minutes, and the last heads that the checker waited for after over eight. A wiped auditor took over a minute to answer.
Near its end, an auditor spent over a third of its CPU on copying tile ends in the background.

**Nothing was lost where the load ended.** With three auditors paused for 45 s on too few cores, pools filled, and 2% of hand-ins were never acknowledged. With a tenth of the clients, every followed head and every fork was out 135 s later. In overtime, victims who were turned away hand their forks in again.

The lost heads that `two-cores/lost-auditors` reports on an overloaded machine have another cause. In the record that we read, the first wiped auditor took 16 s to refill, and the other three were wiped after 11.
So all three homes of some consistent heads had lost their disks. Refilling is now [quicker](n3-slow-to-be-ready.md), and the scenario is unchanged.

**Test.** `TestSixtyRelaySet` and `TestSmall` (test/scenarios) were marked, and a late run got six minutes of overtime. That mark could not tell a slower product from a slower machine.
It went in e064422, once the set had passed three times without needing it. `TestAFullRelayReadsAnOldForkBehindThousandsOfClients` (intake) was marked for the old fork that is turned away.
The slow drain shows only in `surge`, whose runs are too long for CI.

**On the new road,** a relay [acknowledges only what it can get out](../door-and-admission.md). [The overload cases](../overload-cases.md) have the runs.

## The old fork that is dropped unread

**Since fixed** up to the room of [the spool](../spooling-unread-heads.md), which is the first design that is rejected below.

A relay leaves heads unread only when it has 30 s of acknowledged heads and 150 s of spare ones. It used to drop them. They now wait in the 4 MiB for unread heads, which addresses share,
and are read once the road has room. So a short burst, or a flood from a few addresses, loses no other client's fork. That costs a copy of each head that is turned away.
`TestAFullRelayReadsAForkThatItsMirrorCannotJudge` and `TestAFloodFromOneAddressLeavesAFullRelayRoomForAnOldFork` (intake) show it.

They may fill half of that room, about 2,000 heads, and the next fork is lost as before. A fork that the mirror cannot judge looks like any other old head, even after its signature check.
So keeping it means keeping all, and while more come than the road takes, any room fills. These were rejected by reasoning:

| Design | Why not |
|---|---|
| Put them on the disk | More spare heads by another name. They would be out after the ten minutes, and delay those that could be in time. |
| Keep a random sample | A fork's chance stays the road's share of all heads. |

## A partition's first seconds

For 10 s after a cut, almost nothing left the relays. Half of all offers went to carriers on the other side, and filled their sources' windows until the streams timed out.

A next hop that owes a result is now pinged after a second of silence, and passed by after two. Its offers are repeated at once, but stay open, so a late receipt counts.
Ending the stream after 2 s would be simpler, but would lose those receipts whenever a node pauses.

With 20 relays and 7 auditors at 200 hand-ins a second, one run each: 10 s after the cut the backlog was 3,829 heads before, and 254 after. The second run also had cheaper auditors.
A stall of 3 s is left, in which homes wait for their copies. `TestHeadsLeaveWithinSecondsOfAPartition` (mix) has the case.

## A young fork that got `retry`

A head's place was chosen at its hand-in, when the mirror may not have reached its size. The mix now remembers the heads that are ahead of the mirror, in a bounded room with a share for each client,
and adds an urgent copy of one that the mirror refutes while there is a line. Sweeping the whole backlog instead would read it from the disk.
`TestAForkThatTheMirrorRefutesAfterItsRetryPassesTheBacklog` (sim) is no longer marked. The slow drain at the busiest relay was [K89](k89-shortage.md).

**A regression of that fix.** An independent test of it found that the waiting heads filled the whole room, so a refuted fork from a flooder's address was dropped: 1 of 23 came out. They may now fill half, and all 23 do. `TestWaitingHeadsLeaveRoomForThoseThatCanBeReadNow` (intake) now has that case.

**`flood-replay` shows this bug.** It failed in CI beside other scenarios, with a worst fork of 14 s for 10. On five cores that other work also used, they were full throughout the flood, and the worst took 20 s.
CI's queue reserved five for it, so it now runs before the queue, with its limits, load and seed unchanged. That fixes nothing in the product, and a second reader called it an easing. So `TestFloodReplayOnItsShareOfCores` (test/scenarios) also runs it on five cores, where only its exposure is allowed to fail. At adddd2e it took 2.5 s on five cores of its own; which later fix cost the margin was not found. A second reader of both tests found that they check all that the queue did, except that the 10 s can no longer fail under contention.

**The sixty-relay set shows it now and then.** On a machine whose host has other tenants, `honest-logs` [once collapsed](k960-a-recount-for-each-hand-in.md). After that fix, `auditor-alone` once had a fork out in 32 s, for 10.
All was in time until second 18. Then the rig itself fell up to a second behind, which points to the host, but its share was not recorded. In the next run the worst fork took 2.7 s, with half of the cores idle and up to five taken by the host.
In the next full CI `partition` collapsed, while the host took 5 to 13 of the 32 cores for a minute and a half. One fork was not at every auditor when the run ended, after 139 s.
The scenarios are unchanged and have no mark, so such a spell fails CI.

`retry` [no longer multiplies](../retry-must-not-multiply.md) below three minutes of backlog. A smaller network that collapsed after a slow half minute now comes back at once.
