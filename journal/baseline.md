# The baseline

Commit `e4a198095e9254a354a2ac7854184279aa073c6c` is the first
that does the whole job: in a fresh clone, `go run ./cmd/treepollen demo` starts
logs, relays and auditors as processes, and every auditor proves the fork. Its
first two runs exposed the fork in 0.8 s and 0.6 s, with 7 relays and 3 auditors.

It is a late baseline. The parts were built side by side against agreed
interfaces, so by the time they first ran together, intake already had its fast
path, and the mix its two hops. Comparisons with it show the tuning that came
afterwards, not the worth of those designs; their own entries do that.

## The first comparison

Commit `d8c4775` and the baseline ran in turn, three times each, on a 32-core
AMD EPYC VM that ran nothing else. The newer tools drove both, and the malicious
relays were left out, because they speak only the newer wire format.

The cost of a hand-in did not measurably change. The ranges overlap in all four
rows, and one-second samples are noisy: the bare handler alone ran at 42,900 to
55,900 a second. The tuning of new heads had looked like a gain against etcd
(0.48-0.71 before, 0.63-0.95 after, measured at different times). These runs
neither confirm that nor rule it out.

With 480 processes there is no baseline figure. I allowed the rig 105 s, which
was too little: all three baseline runs hit a limit before they reported, and the
first lost its cost rows too. They kept about 24 cores busy over the whole
command, against 19 for the newer version, which suggests that the baseline
overloads the machine. I did not find the cause, and a mismatch between the newer
rig and the older nodes is not excluded.

The newer version finished every time, and passed once. Its worst exposures of
5.7, 26.9 and 42.7 s came with 0.8, 18 and 203 s of CPU time that the host
withheld from the VM. The nodes alone need 22 to 29 of the 32 cores, so there is
little room for that, but three runs do not prove that it is the whole reason.

A later try of `full-hourly.toml` as it stands, with its 20 malicious relays and
only the newer version, had not reported when I stopped it after 190 s. The host
withheld 783 s of CPU time during it. The limit was too short again, for a
scenario that may take 142 s besides starting and checking.

## The second comparison

Commit `0d4d40c` and the baseline ran in turn in the same way, both built without
cgo.

New heads now differ by more than the noise: 1.8 times with one head in a
hand-in, and 2.7 times with four. The relay's CPU for a head fell from 119-215 µs
to 74-96, and from 110-155 µs to 60-64. etcd ran in both turns, at 5,200 to
11,300 puts a second, so a ratio to it is much noisier than the relay's own rate.

Settled heads first looked like a regression: 1.39-1.54 times the bare handler
for the baseline, against 1.16-1.36, in one-second samples. Nine two-second
samples of each did not repeat that (0.95-1.58 against 1.09-1.34, with medians of
1.26 and 1.23). A small loss is not excluded.

With 480 processes, neither version holds `full-hourly.toml` on 32 cores, even
without its malicious relays. The baseline acknowledged 0.6% of the hand-ins, and
two of its five rig processes hit my limit of 215 s. The newer version
acknowledged 14%. I had expected it to pass, since an earlier run with one rig
process had left a third of the machine idle. The host withheld under 18 s of CPU
time in each run, so it is not the cause this time. Nine hand-ins in ten got no
answer from their first relay, and the clients' retries probably keep the machine
overloaded once it is. I did not find what starts that. These runs used four
drivers and gave the nodes a fixed 20 s to start, where one rig process waits
until they are ready, so they do not compare with the run that passed above.
A last run, with another seed, ended after 184 s with no output at all.

## The third comparison

Its figures are in `docs/performance.md` at b7e22d2. Settled heads now gain a fifth, with no overlap
between the runs, from intake's own connection loop. New heads gain 2.3 and 2.6 times. That is no more than in the second comparison,
though the method differs: the baseline seldom has a step under 50 ms with 64 hand-ins in flight, so whole bursts are compared.

## The first commit with homes at full size

A commit that is not in the history was the first to hold `full-hourly.toml` for 15 minutes on honest traffic, with every promise kept and a worst fork of 4.3 s.
The run cannot be repeated on that code; 731bd34, which brought homes into the history, records it. It did not do all that the redesign asked: under faults at full load it missed its limits
([homes and receipts](homes-and-receipts.md#what-failed-at-full-size)).
