# G1: a ticket called the honest head of a forked log without a url conflicting

**Found by** a lead of the tests of the clients, and shown on real processes.

**How it showed.** An honest and a forked head of one size, which no witness call had linked to the branch. Every auditor listed both as `unresolved`, yet both tickets said `conflicting`.

**Cause.** A receipt has any evidence that names its head, and the relay took evidence for a verdict. But evidence has two sides, and does not say which is public.

**Fix.** The auditor marks such a receipt as held, and the ticket adds `"reason": "unresolved"`. The clients verify the evidence and report a conflict to the holders of both heads, since either may be the victim.
A first fix said `held`, and hid the evidence from released clients: see [S5](s5-held-evidence.md).

**Cost.** Relays and auditors of the last release answer as before. A client that ignores `reason` cannot tell the two cases apart.

**Tests.** `TestATicketSaysThatEitherOfTwoRivalsMayBeThePublicOne` (internal/relay), `TestEvidenceOfUnresolvedRivalsIsAConflict` (client).
