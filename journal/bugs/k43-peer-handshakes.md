# K43: unfinished handshakes at the peer port had no bound

**Found by** reading. This is only that part of K43.

**How it showed.** In a test, 900 connections that had sent one byte each were all held open, and TLS buffered 48 KiB of a stranger's hello.

**Cause.** Each had a deadline of 4 s, but nothing limited their number or their bytes.

**Fix.** At most 512 are kept, or a sixteenth of the limit on open files (`peer/lobby.go`). Past that, the oldest of the address with the most is closed.
A caller may send about 16 KiB before it has proved who it is.

**Cost.** One lock for each new connection. A flood from over 512 addresses, or from a peer's own, can push a slow handshake out; the peer dials again.

**Test.** `TestUnfinishedHandshakesAreBoundedAndShutNoPeerOut` (peer).
