# K481: a flood that fills the six minutes keeps other clients out

**Open.**

**Found by** a second reader of the tests that [K252's fix](k252-behind-its-own-address.md) changed. That fix caused it. It has not been shown on real processes.

**How it shows.** `TestWelcome`'s row "a flood that came at once" had been cut from ten million heads to the flood's half of the limit. With the old numbers, an ordinary client gets `retry`. Its heads still go up as spare heads.

**Cause.** A relay promises no more than six minutes of its road's work, and counts a flood's heads in that. A flood stops at half of it, but can fill it all if the pace then falls.

**Why it is open.** No fix was tried. Old heads have every second turn, so a flood does delay a newcomer. Leaving it out of the count would loosen the bound that K252 needs.

**Tests.** `TestAFloodThatOvershootsItsHalfKeepsNobodyElseOut` (relay) has the old row, and is expected to fail. A new row of `TestWelcome` shows that a fresh flood just short of six minutes keeps nobody out.
