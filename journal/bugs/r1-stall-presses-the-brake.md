# R1: a log that stalls pressed the brake, and so placed its tags

**Found by** the mix study's test, once it ran at 11,000 hand-ins a second again ([K58](k58-strictness.md)).

**How it showed.** A log that kept auditors waiting for 3 s placed 29% of its tags at their relays, against 22% with no stall, and the worst fork took 13.5 s, against 3.5.
The study runs the real core on a simulated clock. It was not shown on real processes.

**Cause.** The [brake](../braking-the-road.md) holds heads back only at busy relays, so a delay names the relay. The log could press it in two ways.

1. When a stall begins, no receipt comes for seconds. The tenth of flights that liars drop end after one second, and were then "most" of all outcomes.
2. A stall of 3 s and the road take 3.6 s, and the brake allowed 3.5.

**Fix.** Lost flights press the brake only if they also outnumber half of the notices. A receipt may take 4 s, and with a long line 5 s as before.

| Stall | Before | 4 s alone | Notices alone | Both |
|---|---|---|---|---|
| 2.5 s | 25.4% | | 21.8% | |
| 3 s | 29.0% | 29.2% | 27.8% | 21.8% |

**Wrong guess.** That the 3.5 s were the whole cause. We also thought of never counting a flight that had a notice. Overloaded auditors send notices too, so the brake would then never close.

**What is left.** An auditor waits 2 s for a log at most. A log can still cause longer delays by withholding the proofs of over 6,400 heads a second. That is overload ([K48](k48-overload.md)),
and under overload busy relays stand out by their delay.

**Cost.** Under overload, receipts at a relay with a short line may take half a second longer.

**On the new road.** The brake and its test went in 2ed01c0 (K224). A source's window could now hold heads back in the same way, and interim results keep a stall from closing it.
The new test has the old one's 60 heads a round and its dropped tenth, with both stalls. It fails if interim results are ignored, or if the window counts the heads that are at their homes: up to all 60 of a round are then held back.

**Tests.** `TestALogThatBeginsToStallHoldsNoHeadBackAtABusyRelay` (runner), `TestAtHourlyTrafficTheProductMeetsItsGoalAndHidesMoreThanFixedCarriers` (mixstudy).
