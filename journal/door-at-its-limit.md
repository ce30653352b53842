# The door at its limit

**Problem.** In a mature network 99% of heads end at the door, so the door is the cost of the peak. One core served about 5,000 hand-ins a second, and the goal is 10,000.
Nobody had timed eight cores, TLS, ECDSA, CT JSON or long hand-ins against a whole almanac.

The rig could not say: at 160 µs a hand-in it needs more cores than the relay. So `costbench` got the standard traffic (a52e3a77), with 120 days of pages and clients that follow their tickets.

## Where it stands

One relay has one core of an otherwise idle 32-core AMD EPYC VM, among eight relays and three auditors. The versions ran in turn, three times for 5 s, and three such networks ran side by side.
The ECDSA and TLS rows have a day of history. Both columns are CPU for a hand-in, with its collects. The second also has [the quicker look-up](page-look-up.md) and a cheaper count of holders.

| Clients | 748c75c5, µs | 70c863df, µs | Hand-ins a second now |
|---|---|---|---|
| New connections | 207, 209, 262 | 134, 149, 138 | 7,358, 6,626, 7,126 |
| The same, offered 6,000 a second | 191, 238, 196; p99 662, 1,515, 783 ms | 157, 159, 158; p99 32, 40, 59 ms | all |
| Kept connections | 189, 196, 195 | 104, 102, 107 | 9,580, 9,789, 9,393 |
| ECDSA logs | 225, 231, 243 | 127, 151, 132 | 7,832, 6,596, 7,270 |
| The same in CT JSON, without proofs | 552, 574, 623 | 143, 139, 137 | 6,693, 6,915, 7,037 |
| 256 heads | 17,700, 17,800, 18,300 | 5,400, 5,900, 4,800 | 181, 137, 208; they were 16 to 19 |
| TLS | 686, 727, 726 | 572, 641, 604 | 1,745, 1,559, 1,652 |

Then one core and eight, with one network at a time and 256 hand-ins under way for each core. Each version ran three times, in turn with 748c75c5.

| Hand-ins a second | One core | Eight | Medians' ratio |
|---|---|---|---|
| 748c75c5, six runs | 4,002 to 5,159 | 28,283 to 32,253 | 6.4 |
| 756561c9, with the quicker look-up | 6,305, 6,540, 7,091 | 49,462, 41,335, 47,574 | 7.3 |
| e1f93496, with all below | 7,751, 8,424, 7,045 | 34,687, 32,587, 38,103; **8.6, 12.4 and 5.6% turned away** | **4.5** |

The last row is worse, and misses the goal of six. The likely cause is 4db246e5, which resets connections once the kernel's queue of 4,096 is half full. These clients keep 2,048 under way, beside their collects,
though that is only 40 ms of work. Resets take one lock, and a client that got one rests for 100 ms. One core with 2,500 under way turned 15% away, and 1% with the bound at three quarters (one run each).
With 2,048 it turned none away. Since 0986c07e the queue must be three quarters full, and slow. Six more runs, in which none was turned away:

| The host kept the VM's cores waiting, in the whole round | 2 s | 2 s | 8 s | 51 s | 99 s | 106 s |
|---|---|---|---|---|---|---|
| One core | 7,384 | 6,234 | 7,814 | 6,763 | 7,581 | 8,104 |
| Eight | 51,350 | 47,854 | 48,952 | 35,675 | 28,070 | 25,166 |
| Ratio | 7.0 | 7.7 | 6.3 | **5.3** | **3.7** | **3.1** |

So the goal of six holds on a quiet host. In the other three the relay got only 5.1 to 7.0 of its cores. In turn with the last three, 756561c9 served 37,700 to 42,200 on eight.

**The goal of 10,000 with new connections is missed.** A core serves 7,100 beside two other networks and 7,800 alone, and about 6,000 with a p99 under 50 ms.

## Sixty relays

Three runs each on an otherwise idle 32-core VM, with `settle = "10s"`. The first two rows ran in turn. Every hand-in was acknowledged within 2 s, and 99.8% of heads ended at the door in `mature`.

| | CPU for a hand-in, ms | Frames | Worst fork, s | Largest relay, MiB | Bytes written for a hand-in |
|---|---|---|---|---|---|
| `cost/mature`, 748c75c5 | 0.67, 0.70, 0.68 | 0.53, 0.52, 0.52 | 1.23, 1.08, 1.25 | 200, 210, 201 | 404, 443, 509 |
| `cost/mature`, 0986c07e | 0.54, 0.54, 0.52 | 0.54, 0.53, 0.53 | 0.92, 0.94, 0.86 | 173, 182, 165 | **776, 745, 777** |
| `cost/mature-50k`, 0986c07e | 0.33 in each | | 0.96, 0.95, 0.88 | 578, 496, 511, with eight cores | |

The rig was 0.65 s late in the first run at 50,000. Why more is written is not known.
The two rates give the parts of the cost: 5.9 cores at 11,000 a second and 16.6 at 50,000 are 2.9 cores at any load, and 0.27 ms for each hand-in. So even with no fixed cost the goal of 0.3 ms is barely met.
A hand-in costs twice what it does at a relay whose core is full, probably since most relays wake for each, with cold caches.

## The roofline, and what stands in the way

In the same runs, `net/http` answered a constant on a new connection in 60 to 67 µs. The relay answered four current heads with their proofs in 62 to 65.

| Part of 138 µs | µs | How it is known |
|---|---|---|
| A connection, and an answer from memory | 63 | that measurement. About 40 are the kernel's, a quarter of which is the client's side of loopback. |
| 0.18 collects | 10 | at the same price |
| 3.1 look-ups in pages | 65 | the rest. By the profile: hashes and parsing 18, reading 15, finding the block 10, the head and its holders 7. |

The floor of the issue, a bare server with one mapped file and no collects, is 63 to 76 µs. So the door is at about twice that. No function has 5% of the profile by itself.
The time goes to misses of the processor's caches: twelve look-ups in maps of 45,000 pages took 4.3 µs, or 360 ns each, where a block of SHA-256 took 46 ns.
To reach 100 µs a look-up would have to take 9 µs and not 21. That needs mapped pages, which count as the relay's memory, and whose faults would show who was read before.

A relay that has run for an hour looks up only 2 heads of 4, since it has the others' proofs ready. That should save about 20 µs. The longest run here was seven minutes.

## Why hand-ins get tickets

The guess was young heads that wait for the feed. A scratch build counted the causes, for 14,048 hand-ins in a calm network of eight relays.

| Heads without a proof | |
|---|---|
| Settled, but larger than the pollen | 1,635 |
| Signed between two polls, and not yet public | 49 |

So 12% of hand-ins get a ticket, because the pollen is 3 to 9 s old: auditors poll in turn over 2 s, wait 1 s, and cosign every 4 s.
Ages are even over their logarithm, so cosigning twice as often would save a ninth of the tickets (calculated), and every relay would pay for it. It stays.

## What each change gains

These are single runs and profiles on a busy VM, whose speed moves by a tenth. Shares are firmer than times.

| Change | Gain by itself |
|---|---|
| More than eight heads are looked up in turns of the queue, before any check (031851cc) | Checks were 47% of such a hand-in's profile, and are gone. These heads also no longer need room on the road. |
| A CT head is spelled as its checkpoint, and looked up (031851cc). Its plain JSON and its DER are read by hand (14492a26). | Timed only together, and with the quicker look-up: from 721 to 159 µs, where checkpoints went from 247 to 155 |
| A canonical Ed25519 note is not spelled again (01edf47a) | `Reopen` from 6.6% to 2.4% |
| Up to 4,096 heads are proven ahead, not 64 for each log (98c7de33) | Seven minutes after the start, proofs from the mirror fell from 8.4% to 4.3%. The rest was the proving ahead. With the row above, from 144 to 121 µs. |
| Those proofs are made of the last pollen's, and other settled heads get theirs from a page (f6ba0b96) | From 4.3% to 1.1% |
| Look-ups borrow their memory (270b9a77) | From 9.5 to 4.6 KB a hand-in. Allocation and marking fell from 6.6% to 3.1%. That run took 126 µs, beside other tests. |
| No `ppoll` after a wake-up (70c863df) | Not timed. It was half of 2% at the busiest relay of 480 nodes. |

**A fresh network flatters the mirror.** Heads of the relay's own lifetime are in its table, and their proofs came from the mirror, which reads older tiles from the store: about 36 µs each.
A run of 30 s has few such heads, and a real relay has half of all. Only `-age 7m` showed it. Which heads are proven ahead follows the feed and the number of hand-ins, rounded to a power of two, and never their heads.
They take 2 KB each. A log that stops keeps those of its last pollen, so several very busy ones could together pass the 8 MB.

A second reader of JSON had been [turned down](intake-http-server.md#ct-heads-in-json) as a second opinion on a body. This one takes only flat objects with known names, and fuzz tests hold it to `encoding/json`.

## Not done

| Idea | Why |
|---|---|
| Fewer locks, more listeners | Eight cores gave over six times one while nothing was turned away. |
| A path for public heads that builds no `Head` | It could save the 2.4% that `Reopen` takes, and tickets, copies and crowds would each need a second form. |
| An HTTP loop of our own | fasthttp and its hand-off take about 6%. |
| `TCP_DEFER_ACCEPT` | Waiting for a first request was in no profile of new connections, on loopback or between zones. |
| A cheaper TLS | The handshake is 64%: X25519 18, ML-KEM 16 and the signature 10, all in the standard library. The rest of the gap is its round trip. A busy relay should stand behind a proxy. |
| `cryptobyte` for the DER | A test keeps the public packages to the standard library's cryptography. |

**Wrong guesses:** that shared locks held eight cores back in calm, and that tickets were a fault of the feeds.
