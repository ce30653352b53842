# G8: a pledge under a removed key did not keep an auditor from following another onto a fork

**Found by** reading the fixes for [D2](d2-branch-after-a-new-key.md) and [W1](w1-past-the-pledge.md), and shown in the simulation.

**How it showed.** An auditor pledged size 156 of a log without a url, and the key of that head was removed. It came back on an old or empty disk, and took another auditor's fork of size 200 for its branch.

**Cause.** The mirror went only by a pledged head that verifies. A pledged tree without one held back only `Adopt`, and even there gave way to another auditor's larger tree.

**Fix.** The tree binds as the head does, also where a branch begins at another auditor's tip. The auditor asks for the hashes at that size, and other auditors' trees never replace it.

**Cost.** If no peer has the pledged size, the branch waits for the log's next witness call. An older auditor does not send those hashes to an empty disk.

**Left.** The poller does not go by such a tree: [G9](g9-polled-past-a-removed-key.md).

**Test.** `TestAPledgeUnderARemovedKeyDecidesWhichAuditorIsFollowed` (sim).
