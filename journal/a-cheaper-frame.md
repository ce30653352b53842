# A cheaper frame, and fewer wake-ups

**Problem.** At full size a frame cost 120 to 190 µs with its wake-ups, and about 26 cores were spent whatever the load. The guess was that the transport's hand-offs, timers and encoding were most of the first, and idle timers much of the second.
Both were too hopeful. Each change below gains a few percent, and the goals of 0.3 and 1 ms stay out of reach.

All figures but those of `cost/cold` are from four cores of a busy VM, where one build varies by 40% from minute to minute. So variants ran side by side.

## What an exchange costs

`BenchmarkQuietProcesses` (peer) has 32 processes that each wake ten times a second, and talk to eight others. These are µs of all processes for one exchange of 300 bytes, in four runs, and its context switches.

| | Before | The outbox (902c32b5), with package net | With raw system calls too | Switches |
|---|---|---|---|---|
| A call and its reply | 178, 250, 219, 233 | 171, 244, 215, 231 | **140, 199, 174, 186** | 4.1, then 1.8 |
| A stream's message | 142, 184, 162, 164 | 130, 166, 149, 151 | **95, 126, 107, 114** | 4.0, then 1.7 |
| An echo over plain TCP, with package net | 103, 141, 123, 130 | | | 4.1 |
| An eighth of a timer's wake-up, which all rows include | 11, 15, 12, 13 | | | 0.4 |

So a call costs a fifth less, and a message a third. **Nearly all of that is the runtime's monitor thread.** It sleeps while the process is idle, any ordinary system call wakes it, and it then runs twice.
Hand-offs between goroutines were 2% of a call and 8% of a message.

**The floor.** Of the new call, 40% is in system calls and 8% in switching tasks. That is two sends, which on loopback also deliver, and two wake-ups. So the floor is about half of the present cost. Of the rest, allocation is 7%, the peer's share and the directory 6%, and decoding 2%.

**Under load the gain is within the noise.** `cost/cold` on an idle 32-core machine, in turn, took 3.70, 3.21 and 3.15 ms before, and 3.22, 3.29 and 3.06 after. Divided by the rig's own cost, that is 2% less.
Those nodes sync and read files so often that the monitor is awake anyway. Side by side on four cores, one run of a cold and one of a mature network showed 3% more and 3% less.

**Cost.** Only the monitor preempts, and it now may sleep until the next timer, which is a second at most. So after each 4 KiB one read goes through package net. Deadlines fall on the clock's seconds, and so come up to a second later.

## The other changes

| Change | Measured by | Before | After |
|---|---|---|---|
| Pebble's scheduler without its ticker (3c42b67c) | ms a second of 27 quiet mature relays, with the variants dealt among one network's nodes | 15.1, 17.9, 15.2 | 14.4, 16.6, 14.2 |
| | their switches a second | 168, 173, 156 | 143, 139, 124 |
| Room for garbage of at least 0.4 of the live heap (d07d8ef0) | the same runs | 15.0, 17.0, 14.8 | 14.4, 16.6, 14.2 |
| | their resident MiB | 100, 99, 100 | 107, 105, 105 |
| A look-up in a closed page makes only raw calls (e748a834) | relays' µs a hand-in, two mature networks side by side | 443, 513 | 416, 495 |
| At most 16 auditors publish a polled head at once (71f3c2e0) | blocks for each head among 80 simulated auditors, 40 and 100 ms apart | 2.0, 4.1 | 1.0, 1.0 |

The veil's timer is read by a raw call too, which was not measured. The ticker had been [taken out and put back](store-tuning.md) before. It was half of a quiet relay's timers.

**Blocks.** At full size auditors signed 14 blocks a second for 1.3 new heads, and checking and keeping them took 11% of a quiet relay. Their turns are 25 ms apart, so several polled each head before they heard of it.
By calculation a head now comes 50 ms later on average among 80, and 0.5 s later if no prompt auditor polls it. The gain at full size is not measured.
Evidence has such copies too: up to 20 among 48 auditors, for a head that all get at once. To hold those back would delay a fork that only one can prove, so they stay.

**A false lead.** Half of a quiet relay's first profile was the saving of the almanac's contents. The rig's labels had no serial, so a run's first edition changed all 21,000 (e7ede461). Earlier short runs of a mature network include that once.

## Not built

| Option | Why |
|---|---|
| One write a beat for each peer | Mechanisms talk to different peers. Among only 45 relays, 5% of a relay's writes came within 10 ms of the last on that connection, and 26% within 100 ms. To save a quarter at most, every call would wait. Frames that are ready together do share a write. |
| Rounding all timers to a grid | A quiet relay has ten distinct wake-ups a second left, and an auditor fifteen, at about 0.1 ms each. Most belong to the road and the heartbeat. And dummy parcels would fall on the grid, where real ones do not. |
| Timers on a descriptor, which the monitor does not see | About 4% of a quiet relay, by calculation. It needs a second clock beside the simulation's, and leaves preemption without a bound. |
| A slower heartbeat | A young head that is not yet vouched for is sealed, which costs about 32 frames. |
| Reusing requests' buffers; codecs without reflection | Encoding and decoding are 5% of a cold network's CPU, and the collector 3%. A decoder that kept its input would then damage records. |
| Skipping the read that finds nothing | Go's poller forgets an event before each read, so one could be lost. |
| A timer slack of 4 ms; `SCHED_BATCH` | 6% and 4% worse, in one run on full cores. |
| `GOMAXPROCS` that follows the load | Lightly loaded nodes cost a third more with 4 than with 1, in that same run. But the scheduler is under 5% of the busiest relay, and only such relays need more cores. The manual says so instead. |
| The [six timers](slow-is-not-gone.md#the-timers) in the table of peers | Five only steer work or report to the table, and the lease is a rule. The heartbeat's own 0.4 s stays too: any call that works makes a peer well in the table, so a liar could stall only its beats. |

## What stands in the way

A quiet mature relay takes 14 ms a second here, and nothing in it is large. The scheduler and the monitor have a fifth, the door a seventh, the transport a ninth, and custody, the feed, the library's plan and the scrub 5 to 8% each.
An auditor's largest item is the checker's polls, at a sixth. To cut a quiet relay to a third would take a design in which quiet relays do not follow every head.
