# K61 to K63: checks that excuse a bug

**Found by** a reading of the project's own tests and their history.

**K62, seeds.** Seeds 420 and 452 of the liars' plots buried a fork in the release, and the suite ran only 0 to 39. Custody's long run had been cut from 200 seeds to 100,
and folding's short one from 4 to 2. All are back: `TestLiarsBuryNothingInManyPlots`, `TestFoldingLosesNoFork` (sim) and `TestRandomFaultsLoseNothing` (custody).
The plots have changed with the design, so those two seeds need not draw the moves that they once did. That cost only test time.
Still as they were: the plots ask no proof of auditors on a frozen view, and the tags of `changes-and-tags` begin at 14 s.

**K61, excuses: open.** The checker again asks that auditors list the pollen of a log without a URL. Its other excuses stand, among them two that [K58](k58-strictness.md) found too wide:

- Published honest heads of a withholding log. The observer records only a sample of unresolved heads, and the checker does not know which.
- A head that was lost with its three homes before any look-up found it. We took that excuse out, and put it back: look-ups lag behind receipts, so the checker cannot tell such a head from one that was never proven.

**K63, faults: open.** The rig still slows no link, hangs no disk, and folds nothing during faults. Each bug that lay in those gaps has a test of its own: [K5](k5-hashes-lost.md), [K10](k10-hung-disk.md), [K11](k11-slow-link.md).
