# Custody: finding heirs without agreement

[K68](bugs/k68-lying-heirs.md) replaced these heirs: each custodian now inherits its own copies.

## The problem

f+1 custodians must get their shares to one honest relay, with no leader, while up to f relays lie and any may be dead. No
custodian may let go too soon, and none may mistake its own absence for the owner's.

## What was chosen

- **Each custodian takes the first f+1 relays after the owner that answer it.** The lists may differ, but the first honest live
  relay is on all of them. A custodian lets go on f+1 confirmations, and widens to 2f+1 heirs when those do not come.
- **The parcel carries a hash of each share.** The alternatives were weighed and not built. Trying subsets costs 56 attempts for
  8 shares, but 3,276 once 20 colluders add theirs. Feldman commitments or signed shares put curve operations on the path of
  every acknowledgement.
- **Heirs keep shares only, in memory.** They ask for a parcel when they have enough shares. Buffering parcels under a quota
  for each custodian could deadlock, with two quotas full of different parcels.
- **Silence is counted in beats that the custodian was running for.** That does not cover a custodian that is cut off. Below 7
  relays it is often the first heir itself and holds the whole key, so it would open the parcels of a live owner. It therefore
  needs an answer from some other node, an auditor if all other relays are dead, and then calls the owner once more.

In simulation, with the owner and its nearest custodian gone silent, the heirs have nothing just before the lease ends and every
head 4 s later, with 4, 9 and 40 relays.

## What the first version got wrong

- It dropped a head with an unknown key as soon as the opener's directory was as new as the owner's. A log removed by mistake and
  put back a minute later would have lost its heads. The directory must now also have stood for five leases.
- It limited only how much one custodian could make an heir verify. But nothing proves that an estate is real, and a liar's
  allowance was enough to fill the heir's custody with replayed heads, so that it refused its clients. Refusing all estates at
  a full heir would let the liar block honest handovers instead. Past a quarter of the disk share, each custodian now gets a
  trickle of its own, charged only for heads that are still unsafe. `TestAMadeUpEstateShutsOutNeitherClientsNorHonestCustodians`
  fails without that.
- The first run of the random fault test reported shares moving although no fault had lasted a lease. The product was right:
  the test's liars had stopped renewing their own leases. They now renew.

## Left open

A share for which no heir ever reaches the threshold is kept for good. Any expiry could destroy the last copies of a head whose
other custodians are only slow to return, and the cost of keeping is bounded by the owner's disk share.
