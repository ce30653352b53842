# Where the docs contradicted each other

An independent reading of a584703 found 24 pairs of claims that could not both hold. Each was read against the present code, docs and list of bugs; none was run anew.

Where one text was outdated or loose, it now says what the code does. Where the stronger claim is a promise that the product breaks, the promise **stands**:
[one table](../docs/promises.md#where-the-product-falls-short) names the break, and [the list of bugs](README.md) keeps it open. That ends the disagreement, and fixes no bug.

| Id | About | What holds | Outcome |
|---|---|---|---|
| X1 | What `sign` lets go | `CheckStep` goes by what the placement survives, not by a count. | The help says so. |
| X2 | The remedy for `DirectoryBehind` | A running node needs the whole edition. | The guide has had `?shards=1` since K411. |
| X3 | `durable` means three disks | Folded, settled and almanac heads could have fewer. | Fixed at the acknowledgement (K239, K170, K105). Open for a page that is damaged unnoticed: K171. |
| X4 | Heads leave only in a crowd | After a lull, liars can have one leave alone. | Promise 4 stands. Open: K204. |
| X5 | No flood keeps out a conflicting head | Connections are closed unread. | The rule stands. Open: K181. |
| X6 | A flood delays an old fork by seconds | Beside flooding relays backlogs level off, but at half a minute. A full road takes longer. | The rule stands. Open: K48, K89, K180. |
| X7 | Only the log can get itself reported | A replay beside a stale cache can too. | The rule stands. Open: K28. |
| X8 | No second branch; any backup is safe | Not if all who answer have gone back too. | Both stand. Open: K173, K190, and K25 and T2 among the limits, which count as open. |
| X9 | All auditors cosign the same heads | They do: `TestEveryAuditorCosignsTheSameHeadsOfABusyLog`. | The client's limit was older than [milestones](bugs/b12-busy-log-pollen.md). It now names what is left of K202: over 256 auditors. |
| X10 | A slow uplink's backlog | The relay loses its lease, but the trial of its link has a bound. | docs/road.md says so. Open: U3 (rest). |
| X11 | A node's cores and memory | Nodes can need more. | The sizes stand. Open: K196, K198, K141, and K213 for the busiest relay's core. |
| X12 | An auditor's disk | The guide left out the spool and old heads. A liar's heads have no bound. | The guide has both. The rule on storage stands. Open: K132, K195. |
| X13 | Who keeps a head with a receipt | Relays get a proven one within 2 s, and drop it early only while three auditors have it. | docs/store.md was right, and the changelog loose. Open, for those 2 s: K174. |
| X14 | How long a relay keeps settled heads | The window, or six hours with their page (`boundAge`). | Both pages say so. |
| X15 | A backlog shows only to its operator | Carriers and `retry` show its rough length. | The rule stands. Open: K207. |
| X16 | No answer shows another's hand-in | The almanac shows old heads that came repeatedly. | The rule stands. Open: K207. |
| X17 | Verdicts are true | A misled auditor comes back, but not while its log is dark, or if that has no url. | The rule stands. Open: K97, K189. |
| X18 | A pin after a thief's head | The pin alone frees no auditor. It takes a new key if `problem` asks for one, and a restart if the log is not polled. | docs/witness.md was right, and the changelog left out a step. Open: K200. |
| X19 | A new disk gets all evidence back | Only up to 2,048 pieces a log. | The rule stands. Open: K145 (rest). |
| X20 | `--withholding` | It is how long questions may fail. | The help says so. |
| X21 | What verifies evidence | The standard library, and CIRCL for ML-DSA-44. | Both pages say so. |
| X22 | A step of the clock | A node follows slowly, and starts anew after a large one that the auditors share (`stepWatch`). | Both pages say so. Open: K54 (clock). |
| X23 | Who gets the same pollen | The clients of one relay. Each relay gathers its own. | Both pages say so. |
| X24 | 85% or 83% proven at the door | Both: of 15 relays at 600 a second, and of 60 at 11,000. | docs/almanac.md names both runs. |
