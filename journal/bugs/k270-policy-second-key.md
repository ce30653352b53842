# K270: a policy's second key of a log was ignored

**Found by** an independent test of the clients and connectors.

**How it showed.** Under the network's own policy, `verify` refused true evidence and `pollinate` a head, if the log's second key had signed.

**Cause.** Each line became a log of its own, and an import changes no log that it already has.

**Fix.** `ParsePolicy` joins the lines of one origin. `directory policy` also names a log that loses only some of its keys to the format, which it did in silence.

**Cost.** None. Another file still adds no key without `--update`.

**Test.** `TestAPolicyTakesAHeadUnderEachKeyOfItsLog` (head).
