# M4: following a step of the clock raised a false alert

**Found by** an independent test of the fixes to operations.

**How it showed.** When a busy auditor followed a forward step, it sent a `quiet` alert and called its relays silent.

**Cause.** The first fix for [K54](k54-editions-clock-cgo.md) let `clock.Now` jump, and much code measures durations with it. By reading, it was worse: polls are dated by that clock, so a step back would put two hours of an honest log's heads into one tally.

**Fix.** Following is removed. It was never released.

**Cost.** K54's second fix follows a small step slowly, and a large one by starting anew.

**Test.** `TestAClockThatIsCorrectedAfterTheStartIsFollowed` (clock) shows that the clock takes no step. No test repeats the alert.
