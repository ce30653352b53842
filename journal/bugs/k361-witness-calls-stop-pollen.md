# K361: a log whose url lagged behind its witness calls stopped its own pollen

**Found by** an independent test of the clients and connectors.

**How it showed.** An honest log had some checkpoints witnessed, and served others from a copy that was seconds old. Its pollen never moved, and no node had a `problem`.

**Cause.** Pollen must be a polled head, and no head below the last cosigned one was cosigned.

**Fix.** A polled prefix of the pledged tree is cosigned with the time at which the auditor passed its size, as milestones share the time of the newest head. So by their times cosignatures never go back, and none claims to be fresher than it is. `/HASH/checkpoint` keeps the largest.

**What failed.** That alone left the pollen standing where the url had no hashes beyond its own head. Such a head has no verdict when it is polled, and so never counted as polled. The judge now keeps it, and counts it once it is on the branch.

**What was rejected.** Making a witnessed head the pollen: anyone can have a tag cosigned.

**Cost.** Such pollen's cosignatures are as old as the url's lag. A cosignature may be made after one on a larger head of its branch. After a restart the pollen waits, or [is lost](k433-pollen-below-a-witnessed-head.md), until the url reaches the pledged size. An auditor keeps up to 4,096 times and 256 heads for each such log.

**Tests.** `TestPollenFollowsAURLThatLagsBehindWitnessCalls` (witness).
