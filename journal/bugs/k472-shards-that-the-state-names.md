# K472: pollinate missed shards of a private Rekor that its state named

**Partly fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** With a trusted root and `--no-fetch`, a forked shard in use gave exit 0 if no head of it was held. A held head was set aside if its origin did not start with the address in `baseUrl`.

**Cause.** K362's fix looked only for checkpoints, and only under the log's address.

**Fix.** The logs in use count too, and so does a checkpoint of any shard that verifies under the key of that Rekor.

If the root has one private Rekor, a log in use that no entry names gets its key. On real nodes, the fork of such a shard went from exit 0 to 4.

**Still open** with several private Rekors, if the shard signs under another name and no head of it is held. With `--no-fetch` its fork then gives exit 0.
The state does not say whose it is. It cannot have all their keys: two Rekors may sign under one name, and their honest heads would prove a fork.
To store the key would make the last release call the state damaged. A logs file from `logs import` has no such gap.

**Cost.** One more signature check for each such checkpoint; not measured. The one Rekor can sign a fork under the name of a log that has left the root, as it could in a file before.

**Tests.** `TestARekorThatSignsUnderAnotherHostCannotDisownAHead` and `TestARekorsShardInUseIsKnownWithoutAHead` (cli), whose last case is expected to fail.
