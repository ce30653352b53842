# K69: three custodians opened a relay's parcels

**How it showed.** Three of 60 relays read 93 heads in a network with no crowd. Three of eight shares opened a parcel at any size.

| Option | Outcome |
|---|---|
| More shares for each parcel | 18 syncs for each parcel at 400 relays, in place of 8. Not built. |
| Escrow for all: masked shares in the parcel | No calls and no lost shares. But nothing can be erased, so a liar that kept parcels would read them all at the next lapse. Not built. |
| **One key an epoch, at more relays** | Chosen. A share is stored, listed, freed and replaced by the same code as a parcel. |

Each parcel brings its custodian's share again. Without that, one of three relays could lose its disk, confirm a parcel, and be left with no key.

**Sizes.** Liars confirm first and keep nothing; then the owner and one honest relay crash. For secrecy the walk counts too: it passes two crashed relays, and each liar that refuses.
The chances are hypergeometric, and added over all honest relays, so they are upper bounds.

| Relays | No copy left | Too few shares left | Opened |
|---|---|---|---|
| 20, 60 | 0 | 0 | 0 |
| 400 | 0.364% | 0.223% | 0.042% |
| 1,000 | 0.083% | 0.398% | 0.018% |

The worst size has 0.687%. Six copies of eight would give 1.2% at 1,000 relays, so from 440 it is seven of nine.

**Keys of an earlier life.** A wiped owner cannot know which are still needed. It frees them after a lease, once it lacks no parcel and all custodians but one have reported, or else after an hour.
Key holders must also end the lease of an owner that cannot fetch its parcels. On paper, counting any relay's report for that let five liars anywhere have a living owner's keys given out. Only the usual custodians count.

**What failed.** At first each of 18 key holders could hurry an epoch, each epoch made a key, and a key walked past up to 72 relays. 200 relays on five cores then took 52 s to start, against 14, and hand-ins took 692 ms afterwards.
Now mere key holders share one turn at hurrying, a hurried epoch keeps a young key, a walk adds at most 24 relays, and only custodians are called before there is a key to share. Together that gave 20 s; they were not measured apart.

**Cost,** at the median relay, on five cores of a busy machine. Each figure is one run.

| | Before | After |
|---|---|---|
| 200 idle relays: % of a core | 1.0, 0.8 | 1.0, 1.0 |
| their sockets | 56, 59 | 114, 125 |
| their memory, MiB | 52, 50 | 55, 55 |
| their start, s | 14, 17 | 20, 20 |
| 60 relays, 100 hand-ins a second: % of a core | 2.0, 2.6 | 1.8, 2.9 |

**Tests.** `TestUnderOnePercentOfNetworksHaveARelayAtRisk` and `TestTheMostLiarsThatTheRuleAllowsOpenNothing`, which fail with a threshold of three, and `keys_test.go` (custody).
