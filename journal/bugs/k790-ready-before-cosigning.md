# K790: successors were ready before they had cosigned a log that has shut down

**Found by** reading the fix for [K612](k612-leavers-end-pollen.md), and by an independent test of the operator's tools, on real processes.

**How it showed.** Three auditors were replaced by `leaving`, and removed as soon as all were ready. A dark or retired log left the pollen for good.

**Cause.** A successor cosigns such a log by the leavers' word, some seconds after its start. Readiness did not wait for that.

**Fix.** While there are leavers, an auditor that a log does not answer is ready only once it has cosigned, or has found no head that a majority backs (`judge/leavers.go`).

**Cost.** Up to about 15 s more until such a successor is ready.

**Test.** `TestThePollenOfALogThatHasShutDownOutlivesLeaversThatGoOnceAllAreReady` (sim).
