# A head from the backlog's disk is not verified twice

**Problem.** One relay core took a third fewer never-seen heads than d59e502. Reading spilled heads back was 24% of its time, since a head can only be built by verifying it.

**Chosen.** The record's seal shows that this process verified the head. The record also has a hash of its log's keys, and while those are the same, the head is rebuilt with no signature check.
Reading back is now 7.5% of the profile, half of it the store's look-up. Trusting the seal alone would be simpler, but a replaced key with the same name and ID would pass.

`costbench -duration 8s -rows new -verbose`, in turn, on six cores of a busy machine. The peers and the load shared three of them.

| Heads a second | With 64 in flight (p99) | At the search's best step, whatever its p99 |
|---|---|---|
| f91a7f5, before | 2,983 (56 ms), 2,713 (71 ms) | 8,286, 4,663 |
| b76e5b2, after | 4,376 (44 ms), 4,123 (46 ms) | 10,547, 12,850 |
| d59e502 | 4,335 (44 ms); with 192 in flight, 4,325 (70 ms) | 7,195, 12,548 |

b76e5b2 also has cheaper comparisons of the store. This change alone gave 3,952 (41 ms), beside 12,459 puts of etcd (56 ms), so the goal of twice etcd is missed.

**What is left.** The relay's core was only 66 to 77% busy: the limit of 50 ms on the p99 sets the figure, and the peers' crowded cores have a part in that.
Signature checks are 20% of the profile, and `receipt.SubjectOf`, which is worked out several times for each head, 6%.
