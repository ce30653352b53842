# K258: idle connections keep new clients out

**Open. Found by** a test of a584703 on real processes.

**How it showed.** 1,650 clients a second each leave their connection open for 3 s. A third get a reset or no answer, while the relay uses 28% of a core.

**Cause.** `victim` (intake/listener.go) spares a connection for a second after its answer, and there is room for 930.

**A fix to try.** Let a connection that is answered and idle make room at once.

**Tests.** `TestAnsweredConnectionsMakeRoomForNewClients` (intake) is expected to fail. It shows the listener falling behind, without the kernel's queue and its resets.
