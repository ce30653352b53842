# D8: a dead relay's parcels got no new copies while all heirs were crowded

**Found by** following up a limit that [the fix for crowded heirs](a3-crowded-heirs.md) left, and confirmed on real processes.

**How it showed.** Three relays with a `disk_budget` of 64 MiB each acknowledged 189 heads of 7 KB, and no crowd came. One died. The others got new disks 30 s apart, each after the last was ready, and later restarted.
When crowds came, 101 of the dead relay's heads were lost, and in a second run 345 of 442. In the simulation eight relays lose them too, once all custodians have had new disks.

**Cause.** Only an heir that adopts a parcel seals it again. A crowded one left it with its custodians, and nobody replaced their copies, so losses added up however far apart they were.
With 4 to 6 relays the simulation lost nothing, probably because a wiped heir lacks shares at first, and that has custodians pass the parcel on by escrow.

**Fix.** An heir that opens a parcel and does not adopt it keeps it as a custodian of the dead owner. It works out a share that nobody offers from those that it has. Custodians already deliver such parcels in every round, so there is no new call.
The room is the dead owner's, so the heir's clients lose none. Two guards go with it:

- As many custodians as open a parcel must name its owner, in a new field. Otherwise a liar could put a made-up parcel in a living relay's account, which would cost that relay its lease there.
- A relay does not take back a parcel that it has let go as secured. Otherwise two crowded heirs could return it to each other.

**What was weighed.** To adopt a parcel once its copies are few would let a malicious owner fill its heir's custody, by making few.

**What is left.** Earlier releases neither name the owner nor keep such a copy. A new copy's share is offered only after a lease, like any custodian's.

**Cost.** Each of up to 4f+3 crowded heirs may keep the estate, within the usual bounds for one owner, with a sync for each parcel.

**Tests.** `TestAnEstateThatNoHeirCanAdoptGetsNewCopies` (custody) fails without the fix, with three and eight relays, and `TestALiarCannotHaveACrowdedHeirKeepAParcelInAnothersName` without the first guard. On real processes the case above lost nothing in two runs.
