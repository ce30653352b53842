# K481: a flood that fills the six minutes keeps other clients out

**Open.**

**Found by** a second reader of the tests that [K252's fix](k252-behind-its-own-address.md) changed. That fix caused it. It has not been shown on real processes.

**How it shows.** `TestWelcome`'s row "a flood that came at once" had been cut from ten million heads to the flood's half of the limit. With the old numbers, an ordinary client gets `retry`. Its heads still go up as spare heads.

**Cause.** A relay promises no more than six minutes of its road's work, and counts a flood's heads in that. A flood stops at half of it, but can fill it all if the pace then falls.

**Why it is open.** Each newcomer's turn is taken from heads that are already acknowledged, and any of those may be a fork. We played two fixes on the backlog alone, at 20 heads a second:

| Other clients are acknowledged | The last of six minutes of a flood leaves after | Of eight minutes |
|---|---|---|
| not at all, as now | 360 s | 480 s |
| for a third of the pace | 554 s | **739 s** |
| as if there were no flood | **748 s** | **988 s** |

Both break promise 2 where it now holds, so neither was kept. To put newcomers behind the flood would make them late instead. The marked test has hours of work in line, and there no acknowledgement can be kept without breaking another.

**Tests.** `TestAFloodThatOvershootsItsHalfKeepsNobodyElseOut` (relay) has the old row, and is expected to fail. A new row of `TestWelcome` shows that a fresh flood just short of six minutes keeps nobody out.
