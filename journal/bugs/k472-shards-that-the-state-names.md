# K472: pollinate missed shards of a private Rekor that its state named

**Partly fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** With a trusted root and `--no-fetch`, a forked shard in use gave exit 0 if no head of it was held. A held head was set aside if its origin did not start with the address in `baseUrl`.

**Cause.** K362's fix looked only for checkpoints, and only under the log's address.

**Fix.** The logs in use count too, and so does a checkpoint of any shard that verifies under the key of that Rekor.

**Still open.** If the shard signs under another name and no head of it is held, nothing shows whose it is. With `--no-fetch` its fork then gives exit 0. A logs file from `logs import` has no such gap.

**Cost.** One more signature check for each such checkpoint; not measured.

**Tests.** `TestARekorThatSignsUnderAnotherHostCannotDisownAHead` and `TestARekorsShardInUseIsKnownWithoutAHead` (cli), whose last case is expected to fail.
