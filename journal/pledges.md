# How an auditor remembers what it cosigned

## Problem

An auditor must never cosign two conflicting heads, also after a restart on an old or empty disk. An
ordinary witness keeps its latest tree on its own disk. Without that disk, it starts from whatever the log
shows it next.

## Options

| option | result |
|---|---|
| Cosign only settled heads, and work out the past from the feed after a restart | Rejected on paper, not built. The feed does not say which unresolved heads were cosigned, so the auditor would have to stop at any fork, and pollen with it. |
| Pledge signed checkpoints to two thirds of 9 keepers, ordered by a counter (03a5763) | Passed its tests for a lost or old disk. A second reading found the four faults below. |
| **Pledge trees, name the directory and the keepers, and list the lives taken in** (15092b5) | Kept. |

## What the first version got wrong

Each was written as a test in `internal/witness/memory_test.go` and run against that version.

| after the auditor loses its disk | first version | change |
|---|---|---|
| The log's key is replaced | Cosigned a fork at the first call. A checkpoint that no longer verified started a new chain, on purpose, but cosignatures are for an origin, not a key. | A pledge names the origin and the tree. The auditor asks the log to tie that tree to its new mirror. |
| New nodes displace all its keepers | Cosigned a fork at the first call. Nine empty answers were a quorum. | With no pledge from the present directory, ask every node. |
| Two of three keepers are wiped too, and the third is slow to return | Cosigned a fork within a second. | When few answers hold a pledge, wait 10 polls for the rest. |
| It is restored from a backup 3 hours old, and the log has no URL | Never cosigned again in the test's minute. It took the union of all pledges, and nothing linked the old tree to the new one any more. | Drop the pledges that a later one has taken in. |

The obvious cure for the last, taking the pledge with the highest number, is unsafe. A life that reaches only
one keeper can count higher than a later life that never hears of it, and then outranks a pledge that was
acted on. So each life has a random name, and a pledge lists the last one it took in from each. Using the
same test at the keepers also fences two processes that share a key, and replaced the code that skipped
numbers on a keeper's word.

One more was found by reading: an auditor restored with an old directory file could win a quorum among its
former keepers, whose pledges are stale. Keepers now refuse a pledge from an older directory than their own.

The wait for slow keepers narrows a gap and does not close it. Waiting for all of them would close it, but a
new auditor cannot be told from a wiped one, and one silent keeper would then stop it for good.

`TestRandomFaultsNeverSplitTheCosignatures` mixes these faults. With recalled claims thrown away it fails on
7 of its 8 seeds.

## What only a real log showed

With Tessera as a log without a URL, a wiped auditor refused the honest log after a fork. It fetches evidence
first, and began its new mirror at the first head that it saw, which was the accused one. No wrong
cosignature came of it, but no right one either. The judge now skips accused heads when it starts a branch.

## Smaller heads

The first version cosigned the three largest sizes even when they were below its latest, or months old after a
restart. That is consistent, but a cosignature also says that its head is the largest seen at that time. It now
never goes back, and after a pause signs the largest alone.

## Holders, and named fields

The nodes that keep a pledge are now its holders, so that "keeper" means only the directory's. Tests' names changed with that.

A pledge is signed with named fields. A holder cannot sign a stored one anew, so it gives that in the new form with a flag, and the reader rebuilds the array that was signed.
With real processes, relays' stores of b7e22d2 and d59e502 gave a wiped auditor its last cosigned size.
