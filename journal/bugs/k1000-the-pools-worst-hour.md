# K1000: a log can wait for the pool's worst hour

**Open.** It came with [the narrow waist](../the-narrow-waist.md).

**Problem.** The pool of carriers is 100 of 400 relays, and moves in public. Over a day a twentieth of it colludes, but in its worst hour about 9 of the 100 do.
A log that hands out tags only then, to clients that hand in soon, places 23.5% of them, against about 20% over the day. It places no more in a day that way, but more for each tag.

| Option, by calculation | Why not |
|---|---|
| A pool of 200 | Twice the connections, and still about 21.5%. |
| A pool of all relays | Four times the connections. |
| A pool that stays | The unlucky networks have their worst hour for good. |

**Test.** `TestNoHoursPoolHasMuchMoreThanItsShareOfColluders` (mixstudy) is expected to fail. `mixstudy -timed` gives the figure.
