# K940: with hundreds of logs that had no head, a new auditor never got ready

**Fixed. Found by** an independent test of the operator's tools. Release a584703 does not have it.

**How it showed.** With 300 or more listed logs without a head, an auditor that joined or got a new disk stayed at `mirror.follow: too many calls`.

**Cause.** A refill makes one `mirror.follow` call for each log. A share holds 256 at once, the next was refused, and each new try began at the first log.

**Fix.** An auditor's calls queue for their share, as its calls for hashes already did. One function charges both.

**Cost.** The share is as before, 32 calls a second. A join with 500 such logs took 28 s on busy cores.

**Test.** `TestHundredsOfLogsWithoutAHeadAreRefilledInOneGo` (internal/shared/mirror).
