# K573: a checkpoint that is glued to an unpadded signature is refused, with the one before it

**Open. Found by** an independent test of the clients, on real processes.

**How it showed.** Two files are joined, and the first lacks its last newline. If its signature has no `=`, all clients give an error and hold neither head.

**Cause.** Nothing shows where the base64 ends and the next origin begins.

**Fix.** None was tried. A second reading could cut before each listed origin.

**Meanwhile.** The files must be given one by one.

**Tests.** `TestACheckpointMayFollowAnUnpaddedSignatureOnItsLine` (headfile) is expected to fail.
