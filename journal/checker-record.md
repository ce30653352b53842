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

## Mistakes on the way

- The first rule for heirs counted a malicious relay as a crowd. With one such relay in the network, a dead
  relay's head could then be published with no crowd anywhere, unnoticed. A doctored record showed it.
- A log that got heads refused, but none declared as a tag, was never required to be reported. A doctored
  record showed that too.
- The first disk search matched a head by its root and signature, in binary or base64. A forgery made by
  changing the size of a genuine head has both, so an honest relay would have been blamed for storing it.
  The search now matches whole heads, and misses other encodings.
