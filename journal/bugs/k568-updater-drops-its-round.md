# K568: the tutorial's updater dropped the one round that told of a set-aside head

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** The updater held a fork when its log's key was replaced. The next run's download failed, and only that was printed. Every later run said ok.

**Cause.** After a bad checkpoint it left out the round's error, and since K387's fix only one round tells of such a head.

**Fix.** It prints both errors. **Cost.** None.

**Tests.** `TestTheTutorialsUpdaterTellsOfItsRoundAfterABadCheckpoint` (test/clients).
