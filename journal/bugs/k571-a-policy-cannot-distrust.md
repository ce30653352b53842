# K571: under the network's policy, a bystander's alarm outlasts the distrust of its log

**Open. Found by** an independent test of the clients, on real processes.

**How it showed.** With the policy as `--logs`, every run exits 4. Under the directory that is only a warning.

**Cause.** A policy has no word for distrust, so it leaves the log out. And a removal ends no alarm (K72).

**Fix.** None was tried. It needs a comment line that only treepollen reads.

**Meanwhile.** Such a client must take its logs from `/v1/logs` or the directory.

**Tests.** `TestAPolicySaysThatALogIsDistrusted` (loglist) is expected to fail.
