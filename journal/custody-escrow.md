# Two relays to open a parcel, in a network of four

**Problem.** Below seven relays the threshold was 1, so in the README's five-relay network each relay could open its neighbours'
parcels from its own disk. The reason was sound: an acknowledgement needs two custodians, and after the loss of the owner and one of
them a single share is left.

| Option | Why not |
|---|---|
| Threshold 2, and three custodians before the acknowledgement | Four relays with one down would acknowledge nothing, and five with two down. |
| Threshold 2, and count the owner's own copy | The owner may be one of the two that are gone for good. |
| Replicated shares | Among two custodians, any scheme that survives the loss of one lets the other open it. |
| An auditor holds the third share | Auditors may tell anyone what they see, so that share is as good as public. It would also learn when a named relay gets heads. |
| **A share in escrow for every other relay** | Chosen. |

The third share has to live somewhere that needs no write at the time of the acknowledgement. A relay's private key is such a place: it
is outside `data/`, and it is there while the relay is down. So the parcel carries each relay's share, masked with an X25519 secret
of the owner and that relay. The secret is computed once for each directory. A parcel costs an HMAC and 32 bytes more for each relay.

A custodian whose heir lacks shares passes the parcel to the other relays. They do not open it. They become its custodians, and
count the owner's silence themselves, so no single relay's word releases a second share.

Two traps showed up on paper. Shares used to walk past a dead custodian, which would have given the next relay two; with escrow a
share has one holder. And a custodian could have passed a living owner's parcel off as that of a dead relay whose heir it is; the mask
therefore depends on the owner's name. `escrow_test.go` has both, and loses the owner and a custodian at each place of the ring, for 4, 5 and 6 relays.

**The price.** The last relay of four cannot open anything until a second one is back. No scheme can do better, since that is the promise.
