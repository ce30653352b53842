# K55: the docs contradicted each other in 16 places

**Found by** listing every promise of the release b7e22d2. Each place was read again against the present docs and code. No test checks prose.

| | The contradiction | Now |
|---|---|---|
| 1 | Size 2^62 was valid, and malformed. | Gone: malformed everywhere, as `head.MaxTreeSize` has it. Only evidence may hold such a head. |
| 2 | `durable` was three relays, "or already public", or three auditors. | Corrected in protocol.md and promises.md: three relays at the acknowledgement; three auditors may keep a head that is proven consistent. That is less than the original promise, and the README says so. |
| 3 | An acknowledged head stayed at every auditor, yet was refused or folded. | Gone: no page promises that. judging.md says where each kind of head goes. |
| 4 | Only tags were refused, yet replays got honest old heads refused. | Gone with the rations: `head-rate` is only for the covered heads of a reported log. K28 has the last way to a false report. |
| 5 | `retry` was also given for hourly throttles. | The throttles are gone. protocol.md now also names an answer without room. |
| 6 | Custodians could not read pending heads, yet in small networks one could. | Corrected in promises.md: from four relays on, no custodian alone can. Three relays are K38. |
| 7 | A batch mixed 50 clients, yet could leave on other relays' crowds. | Corrected in promises.md: the batch is the network's round, whose crowds may be at other relays. mix.md has the limits. |
| 8 | Thousands of heads an hour were refused, yet imported logs could sign as many. | formats.md now gives the 36,000 of an imported CT log, and says that a log can tag within its budget. That rate is refused only under a budget below it. |
| 9 | Unresolved heads were never folded, yet a refilled relay's were. | Gone: auditors keep them for good, and a relay drops a head only when three auditors can prove it. |
| 10 | One peer made any restore safe, yet an auditor needed two thirds of its keepers. | Corrected in operating.md, which points to both conditions. |
| 11 | A log's old key stayed for good, or until the new one had signed a larger tree. | Corrected in directory.md and witness.md: for good. |
| 12 | `quorum` counted auditors that vouch, or that cosign. | The docs say cosign; two comments in the code were corrected. Vouching takes three. |
| 13 | Withholding was an unresolved head, or only a failed question. | Corrected in directory.md: failed questions. |
| 14 | A tour took 200 s, or 4 minutes. | Gone: only feeds.md gives it, as the code's 150 s. |
| 15 | A client named its heads only in a hand-in, yet could report evidence. | Corrected in protocol.md: a report is the user's choice, and no client sends one by itself. |
| 16 | Six planned changes stood against the docs. | Gone: all are built and described: no rations, hidden roads, auditors alone publish, relays ask no log, `/v1/forks` at relays, and homes. |

One more was found and corrected: the changelog gave an auditor 512 MiB, and the guide 1 GiB.
