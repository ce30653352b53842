# What the checker records, and what it may conclude

## The problem

A peak of 110,000 hand-ins a second cannot be recorded one by one. Yet the mix promise is about
distinct clients over time, and exposure time is about one particular hand-in among millions.

## The record

Only one design was built. It keeps first occurrences: for each head and answer, the first hand-in at each
of the first 8 relays. Every promise is about the first time that something happened, and a head that 8
relays took is no secret. Clients are listed in spans of 100 ms until a relay has had 500 distinct ones.
The bound is on distinct clients, not on visits, because the sharpest test of the mix is 49 clients that
come again and again, and a bound on visits would go blind in just that case.

Heads are named by a hash of their bytes, so records from many machines merge by concatenation.

Recording a hand-in of four heads costs 0.65 µs, and 0.80 µs with 8 goroutines on the one lock. Checking 480
nodes that each list 5,000 heads takes 1.1 s (`BenchmarkHandIn`, `BenchmarkFullSize`; shared AMD EPYC).

## What it may conclude

The checker calls a promise violated only if no timing explains the record. That has two costs.

A run rarely lasts the promised ten minutes, so a head that is not out at the end is neither lost nor
safe. Calling it held would let a product that drops heads pass every short run. So there is a fourth
state, `undecided`, which does not pass, and the rig keeps going until it clears.

From outside, a pooled crowd can explain any release once a few relays have had 50 clients. Following
each crowd through the carriers would need the product's own account of its batches, and then the checker
would be trusting what it checks. The mix promise is therefore refutable in quiet networks only.

## Nodes that never come back

A relay hung after a full disk in a run of 480 nodes, and the run passed: its clients went on to the next relay.

| evidence that a relay works again | drawback |
|---|---|
| any acknowledgement of the load | Settled heads are acknowledged from memory, also with a hung store. A quiet relay may get no hand-in. |
| a private head for each relay | A partition at full size leaves about 160 nodes to ask. That many new heads at once are some 45 s of the usual supply, and each goes to every node. |
| one unseen head a second, for all relays that are due (chosen) | It cannot count as private, since the record lists only 8 relays for a head. |

The limit of 60 s was chosen from earlier records of `full-random-faults`. In three, auditors were ready within 4.6 s of a fault's end. In six, a restarted or
resumed relay's last failure before its first recorded acknowledgement came within 14.2 s. With the probes, 72 nodes on 4 cores took at most 3.7 s.
A build whose restarted relay acknowledges only settled heads passed the old checker, and fails this one.

The stress run below, at half its load, can break the rule on 4 cores. Its slowest relay took 58, 65 and 86 s in three runs. It said `retry` all that time, while 28 relays fetched thousands
of old heads at once, with a ninth of a core each and no core idle. The relays really were out, so the limit stayed.

## An undecided promise 1

A stress run had 30 relays, filled the disks of 14 at a time, and had 400 old heads of each log and a relay that replayed more. It ended with promise 1 undecided.
The full disks were the wrong suspect: a run of 10 relays with replays and no fault ends the same way. Of 4,004 acknowledged heads, 13 were at no auditor. All were honest and old.
Opening every parcel and mirror on the run's disks showed why.

| heads | where they were |
|---|---|
| 2 | In parcels on 7 and 10 disks, waiting for room in the old lanes. The run had only 20 s to settle. |
| 11 | Let go: ten were on no disk. For each, the mirror of the relay that had acknowledged it had the same root, and a proof to its tip. |

Replays had spent the budget of undated heads, and links for other sizes happened to prove these too. A relay drops such a head as a possible tag, which the design allows.
With logging in that path, a repeat showed it for all five heads that were on no disk. After ten minutes the checker would have called them lost.

Excusing every old head of a replayed log would have hidden real losses, so the checker wants the relay's proof. The rig asks for it only after the last sweep,
because the question is a hand-in, and could put a lost head back. Heads that wait in parcels are not excused: one that never gets out should still fail.
With ten minutes to settle, promise 1 then held, with four heads proven covered. In the run before, the slowest other head took over 9 minutes.

The first version asked for proofs only if the run had not ended early. But a run also ends early once the deadline has passed, so two covered heads were called lost.

## Mistakes on the way

- The first rule for heirs counted a malicious relay as a crowd. With one such relay in the network, a dead
  relay's head could then be published with no crowd anywhere, unnoticed. A doctored record showed it.
- A log that got heads refused, but none declared as a tag, was never required to be reported. A doctored
  record showed that too.
- The first disk search matched a head by its root and signature, in binary or base64. A forgery made by
  changing the size of a genuine head has both, so an honest relay would have been blamed for storing it.
  The search now matches whole heads, and misses other encodings.
- A refusal of a backdated tag made the checker demand a report, which the design forbids where the hour is
  unknown. `tags-backdated` failed on a correct product. Such a report is now itself a violation.
- "A ready auditor's count of forks never falls" was too strong. Wiped by hand, an auditor came back with 1,476
  pieces for 1,500 forks: before its first poll it had paired heads of equal size. In a repeat, every head was still
  named in some piece. The rule now lets the count halve after a lost disk, and checks each fork in the last sweep.
- The same rule failed twice in four runs with tags and random faults. Both times the auditor's clock had been
  stepped by more than the hour for which a report stands. Those cases are now counted as not judged.

## Where the driver's memory went

A run of 480 nodes on one saturated machine took 7 GB and did not end. The first suspects were the observer's
memory of each relay, the cosigned pollen in the record, and the search of 480 disks in turn. All three were
trimmed, but a small run showed the cause: 14 relays, 11,000 hand-ins a second, and every relay paused for 22 s.

| retries | peak memory | CPU of the driver |
|---|---|---|
| 100,000 at once, sleeping on the run's one channel | 7.2 GB | 326 s |
| each on a channel of its own (two runs) | 5.8 and 4.4 GB | 110 and 148 s |
| and at most 7,000 in a request at once | 2.4 GB | 67 s |

What is left is mostly the 100,000 waiting goroutines. One run each, unless noted, on a shared machine.
