# K356: a retired log's fork was fetched again and again, and never held

**Found by** an independent test of the core, with real processes.

**How it showed.** Two auditors asked a retired log to confirm a head that a third had polled. They got a signed fork 17 times in 90 s, and reported nothing.

**Cause.** `showsNow` only said whether the answer confirmed the head.

**Fix.** An answer that is neither on the branch nor proven to extend the tip is judged like a poll's, and its proof is used. [K400](k400-confirmations-above-the-tip.md) is what is left.

**Cost.** If the proof for such an answer fails, the head is unresolved, and the retired log is asked about it like any other.

**Tests.** `TestAForkThatIsServedInPlaceOfAConfirmationIsProven` (judge).
