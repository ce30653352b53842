# A3: crowded heirs kept a dead relay's forks past ten minutes

**Found by** an independent test of the core, on real processes.

**How it showed.** Two logs' unprovable heads filled the safes, and a burst of them was parked at four relays. The fifth acknowledged 30 forks of a third log, and crashed. Forks then waited for over ten minutes.

**Cause.** An heir mixed only what it took into custody. Once that is half full, it takes 256 KiB an hour from each custodian, as [a defence against made-up estates](k2-heir-ration.md). Parked heads can keep it so for good.

**Fix.** A crowded heir verifies a parcel and mixes its heads without adopting it, within the custodian's usual allowance. The custodians keep the parcel.
The mix may have had no room, so the heir does it again after a lease, and then after twice as long each time, up to an hour. Half of the allowance stays for parcels that have had no turn.
A parcel whose heads are all safe takes no room, so the heir adopts it, and its custodians let go.

**What was weighed.** Not to count parked heads would let an estate of them fill the heir's custody, and shut out its clients for every log.
A tighter limit at the door cannot help: a burst is acknowledged before the first receipt says that it is parked.

**What is left.** A parcel that no heir adopted got no new copies, which [became D8](d8-crowded-heirs-copies.md). Heirs of earlier releases mix only what they adopt.

**Cost.** A crowded heir verifies and offers a head several times, and sees all of an estate.

**Tests.** `TestCrowdedHeirsMixAnEstateThatTheyCannotKeep` (custody). `TestAnEstateTooLargeForItsHeirsSurvivesTwoMoreCrashes` now also checks that the custodians let go, since a head in the mix no longer shows that an heir keeps it.
