# What a relay keeps

With homes, a head that a relay cannot judge is cheap, so a relay might keep less. Or it might spend its disk on hashes, and judge more.
Both were built as settings, `keep_heads_hours` and `fill_with_hashes`, and `internal/rig/keepstudy` runs one relay of each kind on the same
simulated traffic. This is one run, over a history far shorter than a full window.

| Relay | Disk | Heads that go up | Proven at once | Backdated tags that get out | Hashes fetched on an empty disk |
|---|---|---|---|---|---|
| Default | 6.2 MiB | 31.5% | 53.5% | 50.1% | 1.94 MiB |
| Fills its budget with hashes | 31.6 MiB | 31.5% | 53.1% | 38.7% | 1.95 MiB |
| Folds heads early | 3.0 MiB | 45.5% | 40.3% | 55.0% | not measured |

More hashes send no fewer honest heads up, and stop a fifth more of the backdated tags for five times the disk. Folding early halves a small disk
and sends 44% more heads to the auditors, who are the busier nodes. So the defaults stay.
