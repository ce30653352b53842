# K886: in a long run on full cores, restarted auditors stayed away for minutes

**Open. Found by** a run of 62 minutes at 93691e2a, with default timings: 10 relays and 3 auditors on two shared cores, 60 hand-ins a second, and a random fault about once a minute.

**How it showed.** The checker found none of the five promises broken. But auditors had not answered 1.4, 3.9 and 6.6 minutes after their faults, and the last was still catching up at the end, when it did not stop cleanly.
98% of hand-ins were acknowledged in time, and relays took up to 295 MiB for their 256.

**Cause.** Not found. The machine was overloaded for much of the run, so it may be [K48](k48-overload.md). The run was not repeated.

**Test.** None.
