# H6: heads of one size that came at once hid an earlier rival

**Found by** `TestVerdictsAndCountsDoNotDependOnOrderRepeatsOrRestarts` (judge), which failed once.

**How it showed.** An auditor held two roots at one size, and had no evidence. For a log that is asked, a later review paired them. For any other, by reading, only a restart did.

**Cause.** A new head is compared with the first four of its size, by key. Four with one root, stored together, could push the rival out of those before any was compared.

**Fix.** A head that is itself among the first four is compared with all of its size.

**Cost.** One more scan of a size each time that its first four change, or one of them is reviewed.

**Test.** `TestManyTwinsThatComeAtOnceHideNoEarlierRival` (judge).
