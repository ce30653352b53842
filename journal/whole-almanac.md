# Every relay has the whole almanac

At f30f5db8 a mature network cost as much as a cold one: 6.9 ms a hand-in against 7.1, at full size. A fifth of heads went up, and nearly every hand-in was sealed.
[The first almanac](almanac.md) had three faults:

- The default budget held 1.2 million of 12.8 million heads, and a relay fetched only the pages that had paid.
- A page counted under an auditor's lease, by lists of absent holders. So slow auditors turned the almanac off, which made them slower.
- With room for all, no relay got the busiest log's contents. A label was 15 list elements in 90 bytes, so about 7,000 passed the bound of `peer.Parse`. The error was dropped.
  No test had more than a few dozen labels. Labels now travel as bytes, tests send the largest contents and messages, and a relay's `problem` tells of contents that do not come.

The heartbeat says who has a page, so promises, leases, renewals and absent lists are deleted.

## Choices

Only the chosen options were built. The others' numbers are calculated.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a new page leave its editor? | It is given to 3+f relays around its own spot, and only then listed. Each relay is thus the first source of 5 pages in 400, and serves about as much as it fetches. | Listing at once, and letting relays pull from the editor: 400 fetches of each page at one node, and a lost disk loses heads whose old page was merged away. One spot for a whole log: the same load on five relays. |
| Where do late heads go? | Into up to three supplements of the same subtree. Any of them is merged with those after it once they have as many heads. A head is written under eight times while a page fills in steps of 1 to 8. | One supplement, written anew each time: about 40 times. Supplements across subtrees: fewer files, but a second page format. |
| When are heads bound? | All that wait, every four minutes, within a bound that follows `heads_per_hour`. Between sweeps only heads whose trips have cost as much as their page will at all relays. | At once on the second sighting. A head costs 400 relays about 20 ms, and a trip about 2 ms, so it must come ten times to pay. |
| Which contents win? | The larger serial, which is at least the time in milliseconds. An editor that takes over first asks a few relays. | A lease. It was what made answers depend on auditors. |
| How do answers go on while a page is replaced? | The relay keeps the old page with the few hashes above it, and the door reads whichever more neighbours have. | Keeping whole old contents: 5 MB each. Switching contents only once neighbours have all: the slowest would hold up every new page. |
| When is a new disk ready? | Once each page is here, or at 3+f neighbours, or nowhere. | Once it has all: 12.8 million heads take 8 core-minutes, so half an hour at a quarter of a core, for each of 400 relays. |
| Who gets a full room? | Logs by `heads_per_hour`. | As many heads of each log, which answers more clients. But a log that mints old heads would take as much as the busiest. |

## Results

Eight relays and three auditors with 120 days (12.8 million heads, 4.1 GiB), at 4,000 hand-ins a second on five cores of a shared VM, with the heartbeat. One run of 30 s:

| Heads that end at the door | Acknowledged in 1 s | CPU of all nodes | Frames | A relay's memory: median, highest |
|---|---|---|---|---|
| 99.5 to 99.8% | all | 0.40 ms | 0.30 | 158 and 191 MiB |

A cold network is not dearer. Twelve relays and four auditors took 400 hand-ins a second. The commits before and after ran side by side on the same five cores, both with the heartbeat:

| Run | CPU for a hand-in, before | after | Frames, before | after |
|---|---|---|---|---|
| 60 s | 4.11 ms | 3.85 ms | 9.7 | 7.0 |
| 60 s | 3.64 ms | 3.40 ms | 9.1 | 6.4 |
| 300 s, with one sweep | 3.45 ms | 3.29 ms | 6.6 | 4.7 |

After 300 s, 57% of heads ended at the door before, and 62% after. Every relay pays for every page, so 400 relays may differ. That is not measured here.

## The look-up

Finding and proving heads was 52% of the busiest relay's profile, about 135 µs a hand-in. The benchmark of one look-up gives 23 µs, since its 300,000 heads fit the processor's cache.
These are relays' milliseconds for a hand-in in the setting above, in three runs of 14 s each, in turn:

| | Runs | Mean |
|---|---|---|
| Before | 0.338, 0.409, 0.414 | 0.387 |
| The hashes above the pages in two arrays, and not a map | 0.334, 0.349, 0.389 | 0.357 |
| Also the newest pages kept open (2,500 here), and cached blocks read without the scheduler | 0.289, 0.366, 0.347 | 0.334 |

The runs differ by more than the steps do, though each round of three gains in all. What is left of a look-up is about 50 hashes, a read, the parsing of a block and of the head, and a timer for each hand-in.

| Not built | Why |
|---|---|
| Mapping the pages | Every block that is touched counts as the relay's memory, so it would pass 256 MiB within seconds. A fault on a cold block also stops the only core. |
| Skipping the check of a head's hashes up to its page's | About a fifth of the hashes. But then another page's file under this name could lend a signature to a head that was never signed. |
| Remembering the proof above the pages for each pollen | About a quarter of the hashes. Unless that is done ahead for every page, one client's head makes another's answer quicker. |
| Storing each head's root | About 15 hashes, for 32 more bytes a head and a second format. |

## What failed

- **Merging the last pages needed hashes that nobody had added:** those between the old end and the next head. Bindings of 128 dense heads had likely brought them by chance. With one head at a time, every binding after the first failed, silently.
- **A current head below the almanac's end never entered.** Polls miss heads, a client brings one once, and from then on it is settled and never comes up again. Homes now suggest such a head at first sight.
- **Contents that a relay could not link filled each reply,** and kept those of later logs out. The test with 1,000 logs found it.
- **Checking digests at a start** took a relay about 5 core-seconds, and 71% of heads ended at the door meanwhile. Checksums do it now. Also, any read of over a millisecond dropped its page from the system's cache, and on a busy core that was any read.
- **A restarted relay found its heads, and still sent them up:** it had no pollen to prove them to. It now stores that.
- **`TestFoldingLosesNoFork` failed half its runs,** since pages now keep the heads that it expects to be gone, and the first sweep came at a random time. It runs without pages.

## Left

- A damaged page counts until scrubbing reaches it, which is up to three hours among 4 GiB (K171).
- The timing test has three relays, whose answers now wait for the heartbeat's rounds, 20 ms apart. That hides a look-up's time by itself, so the test shows less than it did.
- The contents still list a page that every relay has dropped. A relay with a larger disk asks for 16 such pages of a log every ten minutes.
- A relay's index takes about 40 MB of its heap, beside the shares in `host/memory.go`, which already add up to its limit. No run has filled all of those at once.

## One editor, eighty homes

The overloaded simulation of 480 nodes failed after these changes: 79 auditors had five forks within 1.3 s, and one had none after 10 s. It showed in all four runs.
Each home had the whole quota for heads that came once, so 80 of them sent the log's editor 2,560 heads, of which it takes 32. The simulation charges 20 ms for each signature that a node is sent.
Now each home has three even shares of the quota. In three runs, refuted forks were out in 0.7 to 1.7 s, and the capacity rose from about 795 heads a second to 920. The runs at full size were before this fix.
