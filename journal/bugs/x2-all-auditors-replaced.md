# X2: after all auditors were replaced, a client's fork became the branch

**Found by** reading the fix for [T1](t1-away-while-a-branch-began.md), and then shown with real processes.

**How it showed.** Three auditors had cosigned size 500 of a log without a url. One edition replaced all of them. A victim handed in a fork of size 650, and the new auditors called it `consistent`.

**Cause.** The new keys had no pledges, and no auditor had a branch. The relays still had it, but nobody asked them.

**Fix.** Before a public head may begin a branch, the auditor asks up to 15 relays for their tips. It begins at the one that most of them have, if those are more than may collude (`judge/relays.go`). An empty disk waits until most have answered.

**Cost.** Up to 15 calls for each search, and 1 s if a relay is silent. The relays give only a tip, so older heads stay unresolved until their proofs come. Below seven relays one relay's tip is enough, where one client's head was before. No format changes.

**Test.** `TestAuditorsThatReplaceAllOthersTakeNoForkForTheirBranch` (sim).
