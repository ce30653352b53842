# K8: a relisted log did not get its evidence back

**Found by** independent tests of the auditor, the record and the operator's tools (`auditor/relist`, `record/relisted-log`, `operator/relisted_log`).

**How it showed.** An auditor that caught up while a log was unlisted was ready with no forks after the log came back. The redesign passed two of the three scripts.

**Cause.** Entries of unknown logs and keys were skipped, while their blocks counted as taken. Two nodes also remembered that they had compared their evidence, and homes that they had offered their copies.

**Fix.** A node stores under which keys it skipped a log's entries. When a directory lists others, it catches up as if its disk were empty, and answers 503
until then (`feed/skipped.go`). A new directory also repeats comparisons of evidence, and the homes' offers. Custody keeps an unlisted log's pending heads.

**What was rejected.** Storing entries unverified, which breaks promise 5. So what all holders lose while the log is unlisted stays lost, and evidence is hidden while its key is unlisted.

**Cost.** Lists give 503 for a moment after such a directory, and each directory costs the homes one comparison of names; unmeasured.

**Tests.** `TestAnAuditorThatCaughtUpWhileALogWasUnlistedGetsItsForkAndHeads` (sim), `TestHeadsOutliveDirectoriesThatDiffer` (custody).
