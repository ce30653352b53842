# K72: removing a forked log ended its clients' alarms

**Fixed. Found by** an independent test on real processes.

**How it showed.** A victim's `pollinate` went from exit 3 to 0 once the keeper had removed the log, and a bystander's from 4 to 0. Replacing the log's key did the same, in Go and in JavaScript.

**Cause.** Saved evidence was verified anew under the present directory, and set aside if that failed.

| Option | Outcome |
|---|---|
| Believe the state file | The alarm stays, but `Forks` has no verified evidence to give, and damage could invent a fork. |
| Keep former directories | Grows with the network, and would make removed keys valid for new heads unless kept apart. |
| Save the log's entry beside each piece | Chosen. A few hundred bytes a piece. Those keys verify nothing else. |

Two more of its kind: a directory that came in mid-round turned the victim's own evidence into mere news, and `pollinate` exited 1 without a word of its evidence if it knew no log at all.

**Stored data.** The Go state is version 2, since the last release calls a file with unknown members damaged. Version 1 opens, and gets its keys from the directory that it holds.
If that has already lost them, a round fails and says that it has evidence which it cannot verify. JavaScript's state stays at version 1.

**Cost.** Evidence made with a stolen key also lasts. The client did rely on that key, so only its owner ends the alarm, by moving the state aside.
A client that runs no round between the fork and the removal never hears of it.

**Why that stays.** A trial kept the former keys for the news of forks. One relay could then raise a lasting alarm with a piece that it first showed after the removal.
Evidence has no date that its signer cannot choose, so a client cannot tell a fork from before the removal from one that a thief of the key made afterwards.
To end such a key's power is what a removal is for. A keeper who wants clients to hear of a fork marks the log as distrusted. A victim is told that its head is set aside.

**Tests.** `TestNoEditionEndsAnAlarm`, `TestEvidenceInStateOfVersion1`, `TestAnEditionInMidRoundLeavesTheVictimItsConflict` (client); `TestPollinateTellsOfItsEvidenceWithoutADirectory` (cli); `TestJavaScriptTellsOfItsEvidenceAtOnceAndForGood` (test/clients).

**Expected to fail,** for what is left of K72: `TestAClientHearsOfAForkWhoseLogWasRemovedBetweenItsRounds` (client).
