# K620: the JavaScript client counted leaving auditors towards its quorum

**Found by** reading, as a lead. Both real clients then ran against a scripted relay; it was not shown with real nodes.

**How it showed.** With a quorum of two, and pollen that one staying and one leaving auditor had cosigned, JavaScript let its head go, in Node and in Chromium. Go kept it.

**Cause.** `openDirectory` picked nodes by their role alone. So it also drew leaving relays, which Go does not.

**Fix.** Its lists leave out the nodes that are leaving, as Go's do.

**Cost.** While only leavers would make up the quorum, a JavaScript client keeps its heads.

**Tests.** `TestNeitherClientCountsALeavingAuditorTowardsItsQuorum`, `TestJavaScriptDrawsNoLeavingRelay` (test/clients).
