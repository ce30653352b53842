# F2: extra JSON members took a CT head's place

**Found by** an independent test of the clients.

**How it showed.** A log added the public head to its victim's forked `get-sth` answer, as a checkpoint in a string or under upper-case names. `pollinate` said "proven, let go", relays `durable`, and `judge` `consistent`, all of the decoy.

**Cause.** A file's checkpoints were read instead of its CT head. Go's JSON package matches names in any case, and takes the last.

**Fix.** A member with RFC 6962's exact name wins over its lookalikes. A file gives every head in it: that one, the one that a Go program would read, and any checkpoints.
A relay has one result for each JSON head, and reads the exact names. So a Go program must hand in the head that it parsed, and not the log's bytes.

**Cost.** A CT head in JSON is parsed twice; unmeasured.

**Test.** `TestNoMemberOfACTHeadTakesTheHeadsPlace` (cli).
