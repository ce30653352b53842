# K252: a fork waited behind its own address's heads

**Found** by an independent test of the road, on real processes.

**Problem.** Under overload, an acknowledged fork missed ten minutes if it was the last of 256 heads, or came from a shared address.

**Cause.** A seat has one head in each round, and a round can be as long as the backlog. Admission did not bound that backlog either: it opened fully once the road had stalled for 10 s,
or had never been the limit, and its measure of the pace followed the bursts.

**Fix.** [Age has every second turn](k251-recovered-heads-starve.md). The pace is now the mean of the heads that left in the last 30 s in which the road was the limit.
A stall lifts no limit. With no auditor in reach, or no crowd, a relay takes six minutes of that pace, less the time that its oldest head has been in line.
Only heads in line count for that age: otherwise a log could stall one head on the road, and find its relay by the `retry`.

**Test.** `TestNewcomersPassNoHeadWithoutEnd` (backlog), `TestWelcome` (relay) and mix's `load_test.go`.

**What failed.** At first the presumed pace of a new process stood for 30 s. On a road of a sixth of that, a relay took 9,000 heads, and filled up again after a restart. Forks needed up to 335 s,
and `TestOneAddressThatFloodsBetweenRoundsKeepsNobodyOut` failed. The presumption now ends after 6 s of queueing, and the pace is kept on the disk.

**Limits.** Admission counts all logs together. A relay whose road has never been the limit can only presume how much an outage may leave it.

**Cost.** Clients get `retry` in a stall, and after six minutes' work in an outage, where the disk was the only bound. One more field in a stored record, synced every 10 s under overload. Throughput was not compared.
