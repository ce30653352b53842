# K193: a sole auditor's restart cleared a relay that drops

**Found by** reading the docs and the journal of a584703.

**How it showed.** A relay swallows every hand-in, and is named. The only auditor restarts, and names it no more until new canaries have failed.

**Cause.** Findings were in memory, and no other auditor could [remind it](k120-first-use.md).

**Fix.** An auditor keeps the names on its disk. It restores them as findings of some age, so that a fresh one from another auditor prevails.

**Cost.** A relay that was mended while all auditors were down is named until its next canary comes out.

**Still open,** with no test: the [other limits](../../docs/canaries.md#limits). A relay must verify a head, and so sees whose it is. A canary that it could not tell from a client's head would have to be a new head under a real log's key, which no auditor can make.

**Tests.** `TestARelayThatDropsStaysNamedWhenTheOnlyAuditorRestarts` (sim).
