# Settings of the runtime and the compiler gain too little

At 94fe855 a hand-in cost 9 ms, and the profile was flat: a look-up in CBOR's cache of types alone took 2.5% of the relays' time. Code that cheap is slow only with cold
caches, and each node woke hundreds of times a second to do almost nothing. The guess was that huge pages and a profile-guided build would buy a fifth without a change of design.

The runs are `scenarios/cost/cold.toml` at 1,500 hand-ins a second, for 12 s after 8 s, in turn on a 32-core VM that ran nothing else.
The rig is the same in all variants, so its own cost shows how much the host varied. The last column divides by it.

| Variant | `cpu_ms`, three runs | Over `rig_ms` |
|---|---|---|
| unchanged | 10.3, 9.4, 9.3 | 7.8, 7.5, 7.4 |
| the heap on huge pages, by `madvise` over Go's arena | 8.5, 8.7, 8.6 | 7.3, 7.3, 7.2 |
| Pebble without compression | 9.7, 8.7, 8.7 | 7.4, 7.2, 7.3 |
| `-pgo`, with the profiles of four relays and an auditor | 10.5, 9.0, 9.3 | 7.9, 7.7, 7.7 |

Huge pages gain 2 to 8%, and need `unsafe`, a guess at the heap's addresses, and memory in steps of 2 MiB. The guided build gains nothing, and would compile every dependency
again for the demo. Compression is within the noise. None is in.

The transport's hand-offs between goroutines were left too. All of `runtime.selectgo` took 2.3% of the relays' time, and the system call that writes a frame 11%.
So the work went into fewer frames, syncs and wake-ups.
