# K282: the Go service logged a client's address

**Found by** an independent test of the examples, with a hand-in that broke off.

**Cause.** `httputil.ReverseProxy` logs its errors by default, and a read error names both ends.

**Fix.** The proxy logs nothing, and a broken request no longer reaches it.

**Cost.** The site's log does not say when its relay is down. Clients get 502.

**Test.** `TestAnUnfinishedHandInReachesNeitherTheRelayNorTheSitesLog` (goservice).
