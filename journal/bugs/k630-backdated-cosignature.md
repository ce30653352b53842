# K630: a restarted auditor backdated a cosignature

**Found by** an independent test of [K433's](k433-pollen-below-a-witnessed-head.md) fix, which caused it.

**How it showed.** A log's url served 1000, while its calls had 1100, 1200 and 1300 cosigned, 4 s apart. After a restart the auditor cosigned 1250 with the time of 1100. So its key had signed 1200 as the largest after 1250.

**Cause.** A pledge had one time for all sizes, on the wrong guess that an earlier time only claims less. But it makes every later cosignature on a smaller head false. A running auditor merged its oldest steps in the same way, once it had 4096.

**Fix.** Each step has its own range of sizes (`witness/passed.go`). A claim carries the first 16 and the one being pledged, or fewer with over 256 logs. A full list in memory replaces its last step. A size whose step is forgotten is not cosigned.

**Cost.** About 80 bytes a step in each pledge. If a url lags by more calls than those at a restart, that auditor cosigns no pollen while the url crosses the forgotten ones.

**Test.** `TestARestartBackdatesNoCosignature` (witness).
