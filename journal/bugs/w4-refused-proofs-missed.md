# W4: three kinds of refused proof were not compared later (partly fixed)

**Found by** an independent test of the fix for [X1](x1-refused-proofs.md).

**How it showed.** A forked call got 409, and the honest history later gave another root for one of its sizes. No auditor reported the fork.

**Cause.** A proof that would move the tip was not kept. Nor was a head's second proof. And no kept proof was held against a mirror that grew by polls.

**Fix.** Refused proofs [cannot move a tip](w2-refused-proof-followed.md) now, so that kind is kept too. An open head keeps up to 8, each of which must give the root of a new size, and they go when it gets its verdict.
When a mirror grows, the proofs of the next 32 open heads are held against it, and at a start those of 2,048. A sweep every minute does that for all the rest.

**What is left.** A ninth proof is compared only with what came before it, and two proofs are compared only if at most 32 public heads lie between them. The log itself could as well withhold either proof. An auditor that loses its disk may not get the refused proofs back; the others still have them.

**Why a bound must stay.** Anyone who knows a head's tree can make a proof from every smaller size, and each brings a hash that no other proof implies. A later proof can be chosen to share just that size past the fork. So whichever proof an auditor lets go may be the one that it needs, and to keep all lets one caller store the log's whole tree for each open head. To prefer the proofs from larger sizes would pass the marked test, but calls in rising order would then each cost a sync and a message to every auditor. That was not built.

**Cost.** Up to 8 stored proofs for an unresolved head, with a sync for each. While a log has unresolved heads, each growth of its mirror reads up to 32 records, and a sweep reads up to 320 a second.

**Tests.** `TestARefusedProofIsComparedWithWhatComesLater` (sim), `TestRepeatedCallsStoreFewLinksAndNoneInTheRecord`, `TestARefusedProofBehindManyOpenHeadsIsHeldAgainstTheGrownMirror` (judge). `TestNoNumberOfRefusedProofsCrowdsOutTheOneThatShowsAFork` (judge) is expected to fail.
