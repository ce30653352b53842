# K40: the nginx example left traces of hand-ins

**Found by** an independent test of the operator's tools, once.

**How it showed.** The access log had the address of a hand-in with a cut request line or header, or a cookie of 9 KB. A body near 1 MiB in
small chunks went to a temporary file. The guide's `tar` left the node's key in an archive that anyone could read.

**Cause.** A request that fails in its headers reaches no location, so `access_log off` there does not apply. The buffer for a body also holds the
framing of its chunks.

**Fix.** The site's own `access_log` leaves out any request line that names a client route, or ends too soon to tell. The buffer is twice the largest body.
The redesign had dropped the `tar` command, and the guide now says `umask 077`.

**Cost.** A site must change its own `access_log` lines, and no longer logs cut request lines. A client that pads its chunks with over 1 MiB of
extensions can still have its own body spooled.

**Test.** `TestOddHandInsLeaveNoTraceOnTheSitesDisk` (test/nginx).
