# G3: `up` killed nodes that were still finishing requests

**Found by** reading the operator's tools, and then shown by its test.

**How it showed.** On Ctrl-C, `up` cut a request off after 10 s, though a node may finish it for 35.

**Cause.** It killed nodes after the grace that tests use.

**Fix.** It allows 60 s, as the systemd unit does.

**Cost.** Ctrl-C can take that long.

**Test.** `TestUpLetsItsNodesFinishTheirRequests` (cmd/treepollen).
