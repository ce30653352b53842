# The table of settled heads

Checking four Ed25519 heads took 143 µs of a core and four CT heads 333 µs, against 19 µs for the
whole hand-in when they are found in a table (`costbench -alone`, still on net/http). So the table decides
a relay's capacity, and whoever can empty it takes most of that away. It also must not show which
heads are pending. The choices below were made on paper; only the last option of each list was built.

**The key.** Keying on the checkpoint's text would ignore junk signature lines for free. But then the fast
path would have to decide for itself which lines matter, and a good line followed by a bad one under the
same key has to be refused. Keying on the bytes keeps that in one place, but lets a client store
128 KiB a head. The key is the SHA-256 of the bytes, which takes 4 to 6% of the fast path. A head costs the same
whatever its length, and the table holds no pointers for the collector to scan.

**Eviction.** Anyone can make new valid bytes by adding a line. With a plain bound, or two generations,
one head is enough to flush everything. So entries are grouped by head: one place for the canonical form,
three that other spellings take in turn. Junk evicts only junk and cosigned copies of that one head. Heads
are evicted by the clock algorithm, and start without a second chance, so a replay of old ones passes
through.

**Pending heads** never enter, so they are verified each time like unseen ones. The cache of proofs was a
second way to leak the same fact: a quick proof would show that someone had asked before. It too
takes settled heads only.

`TestPendingHeadsTakeAsLongAsUnseenOnes` probes a real relay over loopback with 1,000 pending and 1,000
unseen heads in random order. The medians were 2.261 and 2.264 ms, and the pending head was the faster
of a pair 50.5% of the time, where chance is 50 ± 1.3%. That bounds a leak; it cannot rule out one of a few
microseconds beneath the 2 ms of sealing.
