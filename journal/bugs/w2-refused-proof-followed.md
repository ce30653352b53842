# W2: an auditor that was away followed a refused proof onto a fork

**Found by** an independent test of the witness. The fix for [X1](x1-refused-proofs.md) caused it, and no release had it.

**How it showed.** One auditor was stopped at size 500 of a log without a url. The others cosigned 700, and refused a fork from 500 to 900. The first came back, called the fork `consistent`, and cosigned it.

**Cause.** A refused proof was published in its head's entry, like an accepted one, unless it would move the publisher's own tip. An auditor with another tip could not tell the two apart.

**Fix.** A refused proof travels as an entry of its own kind, and is stored apart from the head's record (`judge/refused.go`). No code that moves a tip reads it, and earlier releases skip the kind.

The same mistake was in the releases: a call whose proof showed a fork got 422, but its proof was published as accepted. The proof is now held against the mirror first, and a conflicting head goes out without it.

**Cost.** A new kind of entry, and new keys in the judge's space. Auditors of earlier releases get the head without the refused proof, so only upgraded ones compare it. They also still publish the proof of a call that they answer with 422.

**Tests.** `TestAProofThatOneAuditorRefusedMovesNoOthersBranch` (sim), `TestTheLinkToAConflictingHeadIsNotPassedOn` (judge). A first simulation with a stopped auditor passed without the fix, since the accepted proof always came first there.
