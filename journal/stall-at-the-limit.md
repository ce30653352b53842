# A restart could briefly end a report of withholding

**Found by** `TestAStalledMirrorIsReportedAlsoAfterARestart` (sim), once the [fix of Y3](bugs/y3-empty-joiners.md) had moved the moment of its polls.

**Cause.** A stall is saved each time that it reaches another step, and is reported once it is longer than the limit. One that was saved at exactly the limit was not saved again when it began to show. After a restart it did not show until the next poll.

**Fix.** A stall of exactly a step belongs to the step before. It costs nothing.

**Test.** The one above, unchanged.
