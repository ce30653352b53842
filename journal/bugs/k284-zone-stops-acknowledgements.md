# K284: the loss of a zone that may be lost stops all acknowledgements

**Found by** a test of a584703 on real processes.

**How it showed.** Seven relays are in three zones, and `directory show` lists no zone as a risk. Without the zone of three, none of the other four acknowledges a new head. Nine relays do the same if one operator runs two zones.

**Cause.** `harmsOfLosing` only counted the relays that are left, while custody goes by the network's size, zones and operators.

**Fix.** `show` tries each relay's own quorums, for parcels, keys and settling, on the relays that are left. Both networks are now told of the zone.

**A wrong guess.** That settling could be left out, as it asks for no more than a parcel. The comparison with simulated networks showed that its failure also stops the pollen.

**What was rejected.** Keeping those two networks going. Seven relays ask for four copies, to bear one liar beside two crashes. With one operator in two zones, the relays that are left are all its own, so its loss would take acknowledged heads.

**Cost.** None at run time.

**Tests.** `TestTheLossOfAZoneStopsJustWhatTheDirectorySays` (sim) compares the warning with what happens, both ways, for 16 losses. `TestAnyOfThreeZonesMayBeLostOrRemoved` (directory) had required the wrong answer for seven relays.
