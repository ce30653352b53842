# K36: all looked healthy when it was not

**Found by** trying the product as a new operator would.

**How it showed.** With 20 clients a fork waited 13 minutes while every node said ready and logged nothing. The page stayed green after a fork, and
with every relay down. It said "7 of 7 connected" with one relay dead.

**Cause.** The status knew only whether a node had caught up, and counted its own steady peers. The page did not reload.

**Fix.** The redesign had already made it: `Status.Warnings` is one judgement of health for the page, the log and the commands, an auditor keeps a roll
of all nodes, and too little traffic raises the alert `quiet`.

**Cost.** Unmeasured. Too little traffic shows only after some minutes, and a dead node after 30 s. The banner stays green while under a tenth of
the nodes are silent, though the count beside it is marked.

**Tests.** `TestThePageGivesNoAllClearThatItCannotKnow` (statuspage), `TestStatusPage` (test/browser), `TestQuietFollowsTheCrowdsAlone` (mix) and `TestEachTroubleHasItsWarning` (api).
