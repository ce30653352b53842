# K710, K711: honest relays passed on a liar's swollen fields

**Found by** the [seeded liar](../seeded-liar.md), in simulation. No promise was seen to break, and neither was tried on real processes.

| Bug | What an honest relay passed on | Who paid |
|---|---|---|
| K710 | A question about rounds, with up to 4 MiB as its signature | The honest relay, from its share of bytes at its auditor |
| K711 | A lying owner's answer to a detour or a piece, with as much in its signature or its list of names | The link between two honest relays |

**Cause.** The relay in the middle left the signature to the node at the end, and so checked not even its size.

**Fix.** A relay verifies a question's signature whenever there is one. Of an owner's answer it checks only the sizes:
it may know the owner by another key than the asker does, and a true answer that it refused could give a living owner's shares away.

**Cost.** One verification for each question of a relay that reaches no auditor. Not measured.

**Tests.** `TestARelayPassesOnNoQuestionWithAFalseSignature` (round), `TestAWayPassesOnNoSwollenAnswer` (custody).

**Left.** A liar's detours and pieces may be as long as true ones, and a way counts them by number, not by size. So they can take much of the way's share at an owner. This is by reading.
