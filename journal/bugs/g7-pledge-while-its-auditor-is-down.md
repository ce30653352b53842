# G7: new disks in turn erased the pledge of an auditor that was down

**Found by** reading the fix for [Q10](q10-disks-in-turn-erase-a-pledge.md), and then shown in the simulation and with real processes.

**How it showed.** While an auditor was down, each of its keepers got a new disk, each after `/readyz`. The auditor came back on an empty disk and cosigned a second branch.

**Cause.** A starting keeper asked only the auditor for its pledge, and passed over one that was silent or had just started.

**Fix.** It then copies the newest pledge from the auditor's other keepers (`pledge.copy/1`), and checks the auditor's signature.

To take whatever is heard would be unsafe: a recall counts on every keeper that holds a pledge, and a stale copy would end its wait for the last one. So an empty disk goes by the recall's own rule, and waits if a silent keeper may have the only copy of a later pledge.

**Cost.** Up to eight more calls for each such auditor, and 2 s if a keeper is silent. While it waits, the node is not ready and its log names the keepers; hand-ins and judging go on. Older keepers refuse the call and count as silent, so upgrade before replacing disks.

**Tests.** `TestAPledgeOutlivesNewDisksInTurnWhileItsAuditorIsDown`, `TestAWipedKeeperTakesNoStalePledgeWhileTheLastMayBeAtASilentOne` (witness).

**After an edition.** A running node that became a holder copied nothing, and a new one asked only the present holders. Now each edition starts the copy, and a holder that finds no pledge asks every node (`TestARunningNodeThatBecomesAHolderCopiesADeadAuditorsPledge`, `TestNewNodesThatDisplaceAllHoldersCopyADeadAuditorsPledge`, in pledge).
