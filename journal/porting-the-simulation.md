# What porting the simulation found

The auditors' side was rewritten with few tests. We kept the old simulation's limits and seeds, and
suspected the product whenever one failed.

| Seen | Cause | Choice |
|---|---|---|
| All five forks of a fast RFC 6962 log missed 10 s. | Each auditor polls other sizes, and waited 30 s before it sought another's proof. | Ask the head's lead at once, and the log if that proof hangs from nothing here. A proof in each clearing notice would load the busiest lane. |
| 1,296 of 2,113 tags became public. | A batch was judged before any of it was counted. | Count within the batch. |
| A restarted relay refused no tags. | Its snapshot had each log's largest heads, which were unresolved. | The judge names the heads that can be pollen. |
| A log that paused every question was not reported in 12 minutes. | Two waits of 10 minutes added up. | One sum of waited time, with each gap capped, which also survives a step of the clock. |
| A wiped auditor had the wrong verdicts on a log with no URL. | The other lane's first head could begin the branch. | Only the main lane or evidence does. |

One limit gave way to the design. Behind 1,000 old heads of a log that allows 4 requests a second and then
pauses for a minute, a fork was proven in 10 s. Now it is held in 10 s, and proven in 75 to 227 s: old
heads are no longer rationed, so the fork waits its turn at the log.

`TestANodesLoadGrowsFarSlowerThanTheNetwork` failed at first, because each auditor polled every other on two
lanes. Its limit stayed, and [the polls changed](feeds-signed-blocks.md#polls-among-many-auditors).
