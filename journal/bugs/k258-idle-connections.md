# K258: idle connections kept new clients out

**Fixed. Found by** a test of a584703 on real processes.

**How it showed.** 1,650 clients a second each leave their connection open for 3 s. A third got a reset or no answer, while the relay used 28% of a core.

**Cause.** `victim` (intake/listener.go) spared a connection for a second after its answer, and there is room for 930.

**Fix.** A connection that has its answer, and has asked nothing since, makes room at once. A trusted proxy's keeps its second, since another client's request may be under way on it.

**Cost.** At a relay with no connection to spare, a client that pauses between two requests may have to connect again.

**Tests.** `TestAnsweredConnectionsMakeRoomForNewClients`, `TestAnsweredConnectionsThatAreInUseKeepTheirPlace` (intake).
