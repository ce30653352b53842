# K703: a relay with slow custodians said `retry` though others could stand in

**Fixed.** It came with the fix of [K700](k700-custody-resends-its-backlog.md), and was never released.

**Found by** an independent test of that fix, on real processes: 12 relays, of which one relay's six custodians took 2 s for each sync.

**How it showed.** In about one spell of three, the relay said `retry` to every new head for 3 to over 18 s. Five healthy relays could have taken the copies. Nothing was lost.

**Cause.** Since K700 an epoch waits long enough to hear slow custodians. Their answers raised the usual delay to 1.5 s, which is all the time that a client's parcel has.
A parcel tries another relay only after more than the usual delay, so it never did.

**Fix.** Clients' parcels go by the answers that came within their own 1.5 s, as before K700. Epochs go by all answers.
To drop the late answers for epochs too would have them send a backlog round the ring when all relays are slow. That was reasoned, and not tried.

**Test.** `TestAClientsParcelWalksPastCustodiansThatAnEpochWaitedFor` (custody) fails without the fix.
On real processes, side by side, 57 of 300 new heads got `retry` without the fix, and none of 600 with it.

**Cost.** When all relays are too slow for a client, its parcel may again go to up to four more relays in vain, as before K700. That was not measured.

**Left.** By reading: custodians that answered just within 1.5 s and then turn slower still leave a usual delay that is too long for a parcel to walk on. That is older than K700, and was not reproduced.
