# W4: three kinds of refused proof were not compared later (partly fixed)

**Found by** an independent test of the fix for [X1](x1-refused-proofs.md).

**How it showed.** A forked call got 409, and the honest history later gave another root for one of its sizes. No auditor reported the fork.

**Cause.** A proof that would move the tip was not kept. Nor was a head's second proof. And no kept proof was held against a mirror that grew by polls.

**Fix.** Refused proofs [cannot move a tip](w2-refused-proof-followed.md) now, so that kind is kept too. An open head keeps up to 8, each of which must give the root of a new size, and they go when it gets its verdict.
When a mirror grows, the proofs of the next 32 open heads are held against it, and at a start those of 2,048.

**What is left.** Anyone who knows a head's tree can make a proof from every smaller size, so there must be a bound. A ninth proof is compared only with what came before it. The log itself could as well withhold that proof.
Proofs of heads past the 32 are not compared as the mirror grows. An auditor that loses its disk may not get the refused proofs back; the others still have them.

**Cost.** Up to 8 stored proofs for an unresolved head, with a sync for each. While a log has unresolved heads, each growth of its mirror reads up to 32 records.

**Tests.** `TestARefusedProofIsComparedWithWhatComesLater` (sim), `TestRepeatedCallsStoreFewLinksAndNoneInTheRecord` (judge). `TestNoNumberOfRefusedProofsCrowdsOutTheOneThatShowsAFork` (judge) is expected to fail.
