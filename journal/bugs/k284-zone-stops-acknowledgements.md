# K284: the loss of a zone that may be lost stops all acknowledgements

**Open. Found by** a test of a584703 on real processes.

**How it showed.** Seven relays are in three zones, and `directory show` lists no zone as a risk. Without the zone of three, none of the other four acknowledges a new head. Nine relays do the same if one operator runs two zones.

**Cause.** By reading: `harmsOfLosing` only counts the relays that are left, while custody also goes by their zones and operators.

**A fix to try.** Let an owner ask for no more than the loss of any one zone leaves, and let `show` use the same function.

**Tests.** `TestHeadsAreAcknowledgedWithoutAZoneThatMayBeLost` (sim) is expected to fail. The operator of two zones is not tested.
