# K982: the almanac had no share of a relay's memory

**Fixed. Found by** ten minutes of the peak at full size.

**How it showed.** A one-core relay that was offered 1,700 hand-ins a second, beside the liars' floods, had all its connections in use. The collector then took 47% of its CPU.
It served about a third of its clients, and gave no `durable` for a new head for minutes. The process reached 253 MiB.

**Cause.** The shares of `host.DefaultMemory` added up to all of its 200 MiB, and were set before every relay had the whole almanac. They left nothing for its index, and no room for garbage.
In a second run that relay's live heap was 125 MB after 45 s, beside 21 MB of stacks, and Go's limit let the heap grow to 163.

| Of the live heap | MB | Now |
|---|---|---|
| The pages' indexes | 34 | 9 or 10 bytes for each block, and not 20. The filter is folded to half, so one absent size in six costs a read, where one in twenty did (calculated). |
| The list of pages, their labels, and who has them | 14 | With the indexes, they have a share of 32 MiB. |
| Buffers of 930 connections | 28 | A connection has its 16 KiB for writing only while it writes. Their share is 40 MiB, and was 64. |
| Proofs that are made ahead | 7 | unchanged |

**On a real relay,** with the 4.1 GiB of pages, 1,700 hand-ins a second, tickets that nobody collects, and 900 connections that are kept open. One run each:

| | Live heap | Peak of the process | The collector's share since the start |
|---|---|---|---|
| 3be3f6cb | 127 MB | 201 MiB | 1.05% |
| 09352e2c | 95 MB | 181 MiB | 0.74% |

That run has the live heap of the failure, but little of its garbage and stacks, so it does not show the 47%. Beside 21 MB of stacks, the room for garbage goes from 38 MB to 70 (calculated).
Giving the buffer back costs one more read. Three pairs of `costbench` runs on a busy machine showed no loss: 119, 140 and 102 µs with it, and 127, 148 and 155 without.

| Rejected by reasoning | Why |
|---|---|
| A mapped index | Its pages count as the process's memory all the same. |
| No index, and a read of the page's header for each head | It doubles the reads, and the wait that hides them. The road and an overloaded door need an answer from memory. |
| A share for garbage that no flood can take | Tickets and connections would have to halve, and the busiest relay needs both. Garbage has what the shares leave empty, which under ordinary traffic is 32 MiB or more. |

**Left.** Floods of every kind at once can still fill all shares. Two thirds of a ticket's memory in a mature network are proofs that its client already has.

**Tests.** `TestAPageTakesNoMoreMemoryThanItIsCountedFor` (library) and `TestAKeptConnectionFitsItsShareOfMemory` (intake) measure the heap. `TestTheDefaultBudgetHoldsTheTargetsHistory` (library) fits 120 days into the share.
