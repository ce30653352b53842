# K144: a verdict that only one auditor had goes with its disk

Found by reading. `TestAVerdictOnARivalOutlivesTheDiskOfTheOnlyAuditorThatTheLogAnswered` (sim) shows it.

Two rivals of one size are paired while the log gives no hashes. It then answers one auditor, which is none of their homes and finds them `conflicting`.
Only a consistent head's proof goes to the homes, and a head that is in a piece gets no second one. So those hashes stay on one disk.
Once that is lost, the heads are `unresolved` there, as at all other auditors, until the log answers. The fork stays proven everywhere.

| Earlier option | Against it |
|---|---|
| Publish a second piece, against the tip | The first piece may have its key. Else one fork counts twice. |
| Give the homes the branch's proof from that size | It looks right. A record's proof must now begin or end at its own head, so this changes what stores hold. |

**Fix.** The auditor that the log answered publishes its tip to the others, with the link from the rivals' size (`judge/refuted.go`). That proof ends at its own head, so no format changes.

**Cost.** One entry in the Unresolved lane for each such answer. Hashes that come by another way than a review's question are not passed on.
