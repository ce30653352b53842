# K242: a crowd dated centuries back released lone heads

**Found by** an independent test with one lying relay. It reported a crowd that had left 292 years ago. Honest relays then released a lone client's head within a second, also after the liar had stopped.

**Cause.** `Tally.Add` bounded the date only from above. The round's cutoff was then near the least duration, an auditor's answer subtracted from it, and it wrapped into the future. `Core.Hear` kept that for good.

**Fix.** A crowd from over a year before the gatherer began does not count. A relay also ignores a cutoff that is yet to come.
Refusing every negative date looked simpler, but an honest crowd can have left before a new gatherer began. Clamping a future cutoff to the present would have freed heads once.

**Cost.** If two clocks' rates differ by more than a round trip in one question, that relay waits for the next round.

**Tests.** `TestACrowdOfAnyDateGivesACutoffInThePast` (round), `TestNewsOfACutoffThatIsYetToComeFreesNothing` (mix). The rig's `backdate-crowds` shows it on real processes.
