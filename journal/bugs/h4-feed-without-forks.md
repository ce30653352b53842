# H4: a relay's `/v1/feed` lacked the heads of a fork

**Found by** reading the design, and shown in the simulation. An auditor's feed had them.

**Cause.** A relay has a forked head only inside the evidence, and the feed listed only records of heads.

**Fix.** A relay's feed lists both heads of each piece, at the piece's place. Outsized heads stay in `/v1/forks`, at both roles: no parser of heads takes them.

**Cost.** Nothing more is stored. Heads repeat more often.

**Test.** `TestEveryFeedListsBothHeadsOfAFork` (sim).
