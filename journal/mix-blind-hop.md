# The readable first hop against a blind one

**Problem.** A carrier that can read a head learns its relay, so 5% of tags are given away for certain. Sealing each head to its exit with HPKE would end that.
The blind hop was built in the study, as of 8f775043: its road (`-roads blind`), and its sealing and opening (`blind.go`, timed by `-cpu`). It has not run between real
processes. The method is in [mix-rounds.md](mix-rounds.md). Popularity places 15.6%.

| | readable | blind |
|---|---|---|
| placed at 11,000/s: watch, flood | 20.6%, 20.7% | 15.8%, 16.0% |
| at 140/s | 20.4%, 20.8% | 15.6%, 16.1% |
| at 140/s, flood, colluders pass heads on | 20.8% | 16.0% |
| the same, and all 80 auditors tell | not measured | 19.9% |
| two roads from the start, 11,000/s | 24.7% | 16.1% |
| worst of 100 forks at 11,000/s, at 140/s | 3.1 s, 57 s | 3.1 s, 57 s |
| the busiest relay's core, 4,000 heads/s | nothing | 32% |
| at the peak, 40,000 heads/s | nothing | 315% |
| a head at the exit, beside verifying it | nothing | 42 µs |
| promise 5 | kept | a carrier passes on forgeries |

Sealing takes 79 µs a head (X25519 and AES-GCM, one core of an AMD EPYC). One key for each exit and round would cut the 32% to 3%, and the 315% to 15%. But an exit that
finds a marked head under that key then knows the relay of the others, which gives the 5% back to an active log. That is by argument; the study seals each head alone.

A blind carrier also cannot see which heads conflict with its mirror, or which log they are of. Forks could not go first there, and one log's flood would share a queue with
the rest. An exit could not cut off a forger without a way to prove what a sealed head held. And a head whose exit is in its own row needs a carrier in another, which means more connections.

**Choice.** The blind hop meets the aim of one point over popularity, unless many auditors tell. It stays out of the product: it breaks promise 5 and the order of the
queues, and costs the busiest relay a third of its core. It would suit a network with little traffic, whose operators put linkage before that promise.
