# K882: a forked head was never proven if its first home followed that fork

**Fixed. Found by** an independent test of the core, on real processes. a584703 has it too.

**How it showed.** A log kept one auditor on a fork. Of 24 old heads of that fork, 5 to 9 were in no evidence, and their victims' tickets stayed `waiting` in every round. The log's fork was reported through the others.

**Cause.** The misled home proved the head against its own branch. The other homes took a copy with a proof as judged, wherever that proof led.

**Fix.** In a log that has forked, a home asks the log itself about a copy whose proof ends off its branch, or beyond it. A relay that cannot follow a receipt's proof gives the evidence that sets the head against its own branch.

**Test.** `TestAForkedHeadIsProvenThoughItsFirstHomeFollowsThatFork` (sim), and the original case on real processes.

**Cost.** Reasoned: up to three homes ask about such a head in place of one. A misled home does so too, so it turns more true heads into evidence, which takes from the log's 4,096 pieces.

**Left.** A copy that came before the log's first evidence is not looked at again until somebody looks it up.
`TestAForkedCopyThatCameBeforeTheLogsFirstEvidenceIsProven` (sim) shows that, and is expected to fail. It sends the copy as a misled home would.
With an auditor that really followed the fork it did not show: the evidence came first, or that auditor made the head public.

**Wrong guesses.** Evidence alone did not tell the victims, since the misled home still signs their receipts. The relay first went by the end of the receipt's proof, which it cannot judge if the fork is ahead of an idle log.
