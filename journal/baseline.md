# The baseline

Commit `e4a198095e9254a354a2ac7854184279aa073c6c`, tagged `baseline`, is the first
that does the whole job: in a fresh clone, `go run ./cmd/treepollen demo` starts
logs, relays and auditors as processes, and every auditor proves the fork. Its
first two runs exposed the fork in 0.8 s and 0.6 s, with 7 relays and 3 auditors.

It is a late baseline. The parts were built side by side against agreed
interfaces, so by the time they first ran together, intake already had its fast
path, and the mix its two hops. Comparisons with it show the tuning that came
afterwards, not the worth of those designs; their own entries do that.
