# K798: after the upgrade, a staying auditor was unready while another was leaving (caused by K790's fix)

**Fixed. Found by** an independent test of that fix, on real processes. It was never released.

**How it showed.** Under a584703 a log's url went down, and its witness calls went on. After the upgrade another auditor was marked `leaving`, and the one that had taken the calls never got ready.

**Cause.** It waited to cosign the last polled head, which its old pledge had passed and so forbids.

**Fix.** Only an auditor with no earlier pledge for the log waits.

**Cost.** A successor that restarts after it has taken a witness call, and before it has cosigned pollen, does not wait. The wait still has no `problem`.

**Test.** `TestAnUpgradedAuditorWhoseWitnessCallsPassedItsPollsIsReadyBesideALeaver` (sim) strips the record that a584703 lacks. The independent test's script was run again too.
