# K566: in Go, a true head conflicted for good though it was proven under a new key

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** A bystander's head had two signatures, and was accused for want of a proof. After the log's key was replaced, `pollinate` let it go as proven, and exited 3 in every run.

**Cause.** The accused head reopened under the old key with another identity, and `acquit` compared identities.

**Fix.** It compares trees, as the accusation and JavaScript do.

**Cost.** None.

**Tests.** `TestAHeadThatIsProvenUnderANewKeyConflictsNoMore` (client).
