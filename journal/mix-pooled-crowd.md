# What makes a pooled crowd

This is the first design, and its study, as of b7e22d2. [Rounds](mix-rounds.md) and [the grid](mix-grid.md) replaced it.

**Problem.** At 140 hand-ins/s the quietest of 400 relays sees 50 clients in about 940 s, so it must borrow other
relays' crowds. The starting plan had each part carry a count of its clients, and added the counts up to 50.

**Why not add counts.** Nothing derived from an address may leave a relay, so a client seen by four senders would count
four times. And three liars could claim 49 clients and leave an honest part of a few to finish the crowd. We rejected
this by argument and did not build it.

**Choice.** A part says only "I have just had 50 distinct clients". A head is released once enough different senders
have said so since it came. One of them is honest, so 50 distinct clients are certain. Nothing is reset at a release:
the relay remembers the last four senders, and any head older than the oldest of those reports is free. So a report from
before the head cannot help liars, and an inherited head needs no rule of its own.

**Measured** with `go run ./internal/rig/mixstudy -rates 100,80,60,40 -tags 4000`, 20 of 400 relays silent:

| hand-ins/s | worst of 100 forks | worst of 30,000 | runs of 100 within ten minutes |
|---|---|---|---|
| 100 | 275 s | 469 s | 100% |
| 80 | 336 s | 586 s | 100% |
| 60 | 445 s | 851 s | 92.7% |
| 40 | 658 s | 1,027 s | 30.9% |

The goals were met with 16 senders and a threshold of 4, so we did not try wider neighbourhoods. Over 1,000 rings
(`-fakeable 1000`), 2.15 honest relays on average have four colluding senders. They come in runs along the ring: 613
rings had none, and the worst had 19.
