# K245: a liar's bequest pushed out acknowledged heads

**Found by** an independent test with one lying relay. While a log was unlisted, it bequeathed a relay 9 MB of notes of no log. That relay freed its own acknowledged heads of the unlisted log.

**Cause.** An heir adopted every entry with an unknown key as a dormant head of its own. Dormant heads have little room, and an epoch kept the newest.

**Fix.** An heir adopts only heads that verify. A parcel with dormant ones stays in the account of its owner or of whoever brought it, and gets its copies as a crowded heir's does. Each edition has it opened again.
It goes when the directory has stood for `window`, like an owner's dormant heads. [K450](k450-sole-heir.md) lets an heir adopt some again.

| Option | Against it |
|---|---|
| Keep only what verifies under a former key | A liar can bring true heads of the unlisted log. |
| Let inherited dormant heads go first | Resealing and a restart lose the difference. |

**Cost.** A dead relay's dormant heads are passed on with their parcel's key, and not sealed anew. The other heads of that parcel are mixed again, at intervals of up to an hour.

**Test.** `TestWhatALiarBequeathsDisplacesNoDormantHead` (custody). The rig's `bequeath-unknown` shows it on real processes.
