# K747: one relay lacked the last heads of a log that was listed again

**Found by** an independent test of the operator's tools.

**How it showed.** Disks were replaced while some logs were unlisted. In about one relisting of ten, the relay that got the edition first had no pollen for some of them until they signed again.

**Cause.** That relay gives an auditor the edition, and at once asks it for each log's last heads. The auditor answered from memory, into which it had yet to load those logs. The relay asks only once.

**Fix.** The auditor reads a log's largest heads from its disk before it answers (`LastHeads`, `judge/common.go`).

**Cost.** By reasoning: a short scan for each log when a relay takes a snapshot.

**Test.** `TestARelayThatBringsTheEditionGetsTheLastHeadsOfALogThatIsListedAgain` (judge).
