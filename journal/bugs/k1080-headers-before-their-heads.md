# K1080: a header came before its heads

**Fixed.** It came with [segments](../copies-in-bulk.md), and was in no release. A second reader found it in the code.

**Problem.** A home opens a relay's segment only if it lacks the header. But a pull brought headers and heads in the order of their keys, and a push brought headers to any disk.
Two homes lose their disks, and the third loses its own while it refills one of them. That one now has headers without heads, and gives them to the other two.
All three became ready and complete with 18 of 40 heads, while three relays had all 40. With a pushed header, they had none of 10.

| Option | Verdict |
|---|---|
| Look for every header's heads | A read for each head at two homes, and it refuses headers whose heads are folded. |
| Drop such headers after a failed pull and at a start | It reads whole shards, and a relay may have been heard by then. |
| A pull takes headers in a last pass, and an incomplete home takes a pushed one only with its heads | Built. A shard that differs in headers costs one more round trip, and its headers travel twice. |

**What is left, by reading.** A source that is refilling itself can gain heads and their header between the two passes. They are then at risk if that home and its own source both lose their disks before the next comparison.
