# K982: the almanac has no share of a relay's memory

**Open. Found by** ten minutes of the peak at full size.

**How it shows.** A one-core relay that was offered 1,700 hand-ins a second, beside the liars' floods, had all its connections in use. The collector then took 47% of its CPU.
It served about a third of its clients, and gave no `durable` for a new head for minutes. The process reached 253 MiB.

**Cause.** The shares of `host.DefaultMemory` add up to all of its 200 MiB, and were set before every relay had the whole almanac. They leave nothing for its index, and no room for garbage.
In a second run that relay's live heap was 125 MB after 45 s, beside 21 MB of stacks, and Go's limit let the heap grow to 163.

| Of the live heap | MB |
|---|---|
| The pages' indexes, 20 bytes for each block | 34 |
| The list of pages, their labels, and who has them | 14 |
| Buffers of 930 connections | 28 |
| Proofs that are made ahead | 7 |

**Ways out, untried.** Give the almanac a share, out of the connections' and the tickets'. Make the index smaller. Let an idle connection give up its buffers.
An operator can raise `GOMEMLIMIT`, but that raises the shares too.

**Test.** None: it shows only on real, full cores, with the target's 4 GiB of pages.
