# K573: a checkpoint that is glued to an unpadded signature is refused, with the one before it

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** Two files are joined, and the first lacks its last newline. If its signature has no `=`, all clients give an error and hold neither head.

**Cause.** Nothing shows where the base64 ends and the next origin begins.

**Fix.** The second reading of a file cuts a signature line before the longest listed origin that ends it, if a size and a root follow.

**Cost.** None for a file that reads at once. `submit` without logs has no origins, and still refuses such a file.

**Tests.** `TestACheckpointMayFollowAnUnpaddedSignatureOnItsLine` (headfile), `TestJavaScriptReadsACheckpointBehindAnUnpaddedSignature` (test/clients).
