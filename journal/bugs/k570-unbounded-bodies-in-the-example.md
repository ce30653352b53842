# K570: the Go service example kept 1 MiB for each unfinished hand-in (caused by K259's fix)

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** 400 connections of one address took the site to 450 MB.

**Cause.** It read each body into memory, with no bound on their number.

**Fix.** It has room for 64 bodies over 16 KiB, and for eight from each address. Further ones get a relay's 503. With one for each address, an independent test saw parallel jobs turned away.

**Cost.** Eight addresses can keep other long hand-ins from that site.

**Tests.** `TestUnfinishedLongHandInsTakeBoundedMemory` (goservice).
