# K192: a relay stayed on a misled auditor's fork for over a minute

Known from the docs and the journal of a584703.

**How it showed.** A relay that reaches only a misled auditor follows it. Its mirror stayed on the fork for 72 s after it had the true pollen again, and it [gave no proofs](h10-one-lying-poll.md) meanwhile.

**Cause.** The fork was too short to conflict with the pollen by its hashes, so the relay waited a `grace`, in case it only lagged.

**Fix.** If evidence sets the pollen against a head on its branch, it does not only lag, and waits no `grace`. The auditor [leaves the fork](k189-kept-on-a-fork.md) too.

**Cost.** None. Without such a piece the longer wait remains.

**What is left.** A colluding relay can lead one that reaches no auditor onto a fork, by signed heads that extend its tip. That gives no client a proof, which must end at a cosigned head, and ends in the same way.

**Tests.** `TestARelayThatFollowedAMisledAuditorIsSoonBackOnTheTrueBranch`, `TestARelayThatAnotherRelayLedOntoAForkProvesNothingThereAndComesBack` (sim).
