# The ring is a salted hash of names

**Problem.** Custodians and carriers are a relay's neighbours on a ring, and the directory changes while
parcels are in custody. Every relay whose neighbours change has copies to move. Heirs also need the place
of a relay that the directory no longer lists.

**Options.** I removed one of 400 relays, 20 times over, and counted the relays whose 8 next neighbours
changed. The shuffle was a few lines in a throwaway test.

| order | relays with other custodians |
|---|---|
| shuffle the list with a fixed seed | 398 |
| sort by a salted hash of each node | 8 |

I hash the name and not the key. A removed relay's place then follows from the name on its parcels, a new
key moves nobody, and the keeper, who sees no private keys, can assign names.

**What this does not stop.** The salt is public and stays the same, so an applicant who picks its own name
picks its place. Becoming one of a chosen relay's 8 custodians took 58 tries on average (100 targets, 400
relays; 50 expected). Hashing keys would allow the same with no way for the keeper to prevent it. A new salt
for each edition would end it, but that is the first row of the table at every change. So the docs tell the
keeper to assign names, and `directory sign` refuses a new salt unless forced.

**Walking the ring.** Custody asks for the ring from its own place for each parcel. Returning a copy cost
20.6 µs and 41 KB at 400 relays. Storing the ring twice over and returning a subslice costs 0.39 µs, with the hash
of the name. The price is that callers must not modify the result, which only a comment enforces.
