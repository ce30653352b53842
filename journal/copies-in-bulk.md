# Copies in bulk

**Problem.** Each proven old head went to two more homes and 3+f relays, which each parsed, verified and stored it by itself. That was 15% of a cold hand-in's CPU and half of its signature checks.
At full size a quiet relay spent 10% of its profile in `serveKeep`. And each look-up called all 79 other auditors: 9,700 calls a second for the checker's 123 look-ups.

Times are from a 32-core machine with a load of 50 to 80, so each is good to about a fifth. Counts and shares are better.

## Segments

A home puts a shard's new proven heads in one segment every 2 s. The question was how to mend them.

| Option | Verdict |
|---|---|
| Relays keep a record for each head, unverified | Not built. It keeps the Pebble write, and stores heads in the clear that nobody there has checked. |
| Relays open their segments when they next compare | Not built. It only puts the work off by some hours. |
| Segments at relays alone | Not built. Nothing mends them once all of a shard's relays are replaced or the signer's key has gone, and a home cannot tell which it has opened. |
| Homes keep whole segments too | Not built. It doubles their disks. |
| One segment for all of a home's shards | Not built. After an edition its heads have different homes, and a new disk must ask every relay. |
| **Homes keep the headers** | Chosen. A segment is one more record, all holders compare the same keys, and any home makes it again from its heads. A header has 33 bytes a head. |

Three things had to be added, since relays no longer pull single proven heads from homes.

- A home that is lost within 2 s of a receipt has sent no segment. So each home notes such heads, and makes segments of those that no header names. It waits 15 s if an auditor has gone or started, and else two minutes, or a slow home would triple the work.
- A relay that missed a proof would keep the head as unproven. The auditor now sends the proof when it pulls that copy.
- Relays that make up for an auditor still get single records, since look-ups ask them.

`go test ./internal/shared/home -run - -bench 'Keep$' -benchtime 30000x` has three auditors and three relays in one process. The CPU is in µs a head, for all six, and includes the test network's copying.

| | Deaf relays | With room | Full | KB allocated, with room |
|---|---|---|---|---|
| 3be3f6cb | 285 | 478 | 464 | 99 |
| listings on the disk (218a6b04) | 258 | 485 | 469 | 102 |
| records read without reflection (eca57e16) | 239 | 413 | 463 | 82 |
| segments (391fbe53) | 277 | 291, 269 | 287 | 62 |
| pushes read in place, in pooled messages (cea60af8) | | 265 | | 27 |

Two more runs of the first and the last code, in turn, took 485 and 446 against 260 and 238 with room, and 478 and 471 against 284 and 250 when full.
So three relays took about 200 µs a head, and now take too little to tell from the noise. At full size, with other changes beside these, the store fell from 10% of a quiet relay's profile to under 1%.
The two other homes still verify each head, which is 7% of an auditor. The design asks for that.

**Frames** were never the cost. A home leads about three neighbouring shards, whose relays overlap, so it has about eight: 80 × 8 / 2 s is 320 calls a second (calculated).
Between homes a batch leaves every 80 ms, to two peers: 2,000. The full-size runs counted 2,200 in all before, and 2,300 with the headers. So the placement is as it was.

**A full relay.** An earlier run had one at 1.8 times the CPU, half of it in `sweep`. Neither the benchmark nor 45 relays with 2 MiB of room showed that again, so its cause is not known.
In the benchmark, dropping took 12 µs a head at each relay, and now takes 4 (one profile each). A sweep reads only the segments that go. Those differ in size, so it drops at most an eighth of them at a step.

## Look-ups

| Option | Verdict |
|---|---|
| Ask the homes, and the rest only if they have nothing | Not built. The answer lists all heads of a size, and would lack a twin that was receipted beyond a partition. |
| Stand-ins tell the homes | Not built. They stand in because they cannot reach them. |
| Batch the questions | Not built. An auditor has 1.5 look-ups a second. |
| **A far auditor promises for 2 s** | Chosen. At full size the calls fell from 9,700 a second to 2,800. |

A promise of 10 s would leave about 1,200 (calculated), but a stand-in must wait it out, and a push fails after 3 s. A lone look-up still asks everyone.
The first version promised only if it could take the store's lock at once, and a test showed how often it could not.

## What failed

- **Closing [K174](bugs/k174-three-homes-lost.md)'s two seconds.** In 439cbfa2 a receipt waits until f+1 relays have synced its segment, and K174's test passes. With 45 relays and 9 auditors at 400 hand-ins a second, one run each,
  frames rose from 15.2 to 17.8 a hand-in and syncs from 3.05 to 3.68. Segments then have a head or two. It was reverted.
- The benchmark first ran at 5,000 heads a second through one home. That passes `maxWaiting`, so the relays pulled, and deaf ones cost as much as any.
- A page of headers from an auditor that had just been removed counted as a relay's, and had it named as a forger. Only a run with editions on real processes showed it.

## Left

- A relay drops no segment for its pages. One mixes all logs, and a range's pages need not have each of its heads.
- Segments are in Pebble, which rewrites them. Files would save that, but it no longer shows in a profile.
- Single proven records, such as those of f30f5db8, reach a relay's new disk only from other relays, unless auditors are few.
- `home` has grown by about 800 lines. Stamps for single records, and all that hangs on them, must stay for released stores and for networks with few auditors.
