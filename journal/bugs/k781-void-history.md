# K781: a relay fetched void heads at every start

**Found by** an independent test of [K174's fix](k174-three-homes-lost.md), which caused it.

**How it showed.** Auditors rekey, and a relay gets a new disk. With 6,000 folded heads, each later restart received 9.5 MB and kept none of it. At 2 Mbit/s the relay was ready after 37 s, and gave `retry` meanwhile.

**Cause.** A relay takes no folded head whose stamp has ended with its key, but its neighbours keep theirs ([ST1](st1-void-stamps.md)). So their digests differ for good, and each comparison brought all those heads again.

**Fix.** When a pull from a relay has come to its end, the asker notes on its disk the time of the newest void head, and asks that relay for no proven head up to then (`home/void.go`). The note stays below any head that could not be taken yet. It ends when the holders or the auditors' keys change. Each neighbour has its own, so a liar hides only its own records.

**Cost.** One note in a relay's store. The void heads still come once from each neighbour: to a new disk, after each such change, and again if that pull is cut short. They also come for shards in which the relay only stands in. A proven head that is older than the note, and reaches that neighbour only later, must come from another holder.

| Option, none built | Against it |
|---|---|
| The neighbour leaves void heads out | It would read and verify its whole history at each comparison, in a tenth of its time. |
| A complete relay asks for no folded heads, as an auditor does | One auditor's word makes it complete, and that auditor has folded them. |
| Relays drop void heads | They are the last copies if the homes are lost. |

**Tests.** `TestARelayFetchesVoidHeadsOnceAndMissesNoOthers`, `TestAHeadThatARelayCouldNotTakeIsNotSiftedOut` (home).
