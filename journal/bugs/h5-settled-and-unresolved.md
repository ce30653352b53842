# H5: a settled head that stayed unresolved left the relays after the window

**Found by** reading the fix of [K15](k15-held-heads.md), and shown in the simulation.

**How it showed.** Two auditors cosigned two sizes of a log without a url, with no proof between them. Both heads were settled and acknowledged. After the window one was on no relay, though not folded.

**Cause.** Auditors vouched for a head that they kept as unresolved. One that came as a witness call had never been deposited, since only a receipt did that.

**Fix.** An auditor stores and deposits such a head before it vouches for it.

**Cost.** One deposit by each auditor that is asked. An auditor of the last release still vouches without.

**Test.** `TestASettledHeadThatStaysUnresolvedStaysOnThreeRelays` (sim).
