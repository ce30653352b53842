# K571: under the network's policy, a bystander's alarm outlasts the distrust of its log

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** With the policy as `--logs`, every run exits 4. Under the directory that is only a warning.

**Cause.** A policy has no word for distrust, so it leaves the log out. And a removal ends no alarm (K72).

**Fix.** The log's keys are written in comments, `#treepollen-distrusts KEY`. Other programs pass over them, and treepollen reads a distrusted log. `Policy.Logs` still lacks it, since a program that only opens heads would trust it there.

**Cost.** A policy must be written again to get the comments.

**Tests.** `TestAPolicySaysThatALogIsDistrusted` (loglist).
