# A fail-stop store, a small transport, and ordinary goroutines

These three were decided together, before any code, because every other package stands on them. The alternatives were weighed
on paper only.

## The store returns no errors

A read error that is taken for "absent" makes an auditor say "no forks". A failed sync that is retried makes a relay say
"durable". Passing errors up through custody, feed, judge and mirror would give dozens of paths that no test runs. A node must
survive being killed at any moment anyway, so every disk error kills it, and a damaged store is treated as a lost disk.

Three things went wrong, all because Pebble does not stop by itself:

- The rig's full-disk fault showed a node that stayed up and burnt a core: 15,000 log lines in 4.7 s. Pebble retries a failed
  flush without pause, and only tells an event listener. The listener now stops the process.
- Pebble skips an empty batch, sync and all. "Sync what came before" needs a byte of log data in the batch.
- In a run of 480 nodes that passed, one relay answered nobody after its disk had been full. At the store alone, about 68 KB of unsynced writes to a full disk make
  Pebble panic with its commit lock held. A handler's `recover`, or a deferred wait for other goroutines, then keeps the process alive. The store now
  turns that panic into its exit. Our test of that then failed once under load: a panic while Pebble changes its log file is a fatal error of the runtime, which
  stops the node but does not say why. So a write to a full disk now stops it at the file system. A failed sync of the log still reaches Pebble first. The same seed then had no hang, but no log of the first run was kept, so the cause there is inferred.

Telling damage from other trouble goes by the error: one from the operating system, other than a missing file, is the
operator's to mend. A test that opened a store twice in one process showed the weak spot, since that error has no errno and so
counted as damage. The daemon's own lock comes first, and the store is moved, not deleted.

## Framing of our own on TLS

| Option | Why not |
|---|---|
| HTTP/2 from `net/http` | Far more work for each call than a 10-byte header, and no place to slow one peer before its body is read. |
| `net/rpc` | No size limits, and frozen. |
| A stream multiplexer, one stream a call | Still needs framing and limits on top. |

What decided it was the per-peer share. The reader sees a request's size, waits for that peer's allowance, and only then
allocates. A flooder is slowed by TCP, at no cost to the node.

## Goroutines under synctest, not pure cores

The model to follow was a core with no clock and no I/O. Only the mix is built so, because its study needs millions of steps.
The rest is plain blocking code that gets its disk and network from `host.Env`, and runs under `testing/synctest`. The
simulation therefore runs the product's own wiring, and the first 20 simulated forks passed on the first run.

The price is that a seed fixes the faults and the workload, but not the order of goroutines. A failure may need several runs to
come back.
