# K1000: a log could wait for the pool's worst hour

**Fixed.** It came with [the narrow waist](../the-narrow-waist.md), and was in no release.

**Problem.** A round's carriers came from a pool of 100 of the 400 relays, which moved in public. Over a day a twentieth of it colluded, but in its worst hour about 9 of the 100 did.
A log that handed out tags only then, to clients that hand in soon, placed 23.5% of them, against about 20% over the day. The goal is 21% at most.

| Option | |
|---|---|
| A pool of 200 | Twice the connections, and still about 21.5%, by calculation. |
| A pool that stays | The unlucky networks have their worst hour for good. |
| A pool that goes round in minutes | It stops only a log whose victims hand in late. |
| **No pool** | Chosen. Only the round's name picks its carriers. [The price](../the-narrow-waist.md#no-pool) is connections. |

**Test.** `TestOverManyRoundsEveryRelayCarriesAsMuch` (mix), and `mixstudy`'s two long tests, which now have no better hour to miss. The marked test and `mixstudy -timed` went with the pool.
