package relay

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/api"
)

// Its client takes it to other relays, so at full priority each failed seal would make more work for the road.
func TestAHeadWhoseSealFailedWaitsAsASpareAndStillGetsOut(t *testing.T) {
	inWorld(t, 0, func(t *testing.T, w *world) {
		w.Crash("relay-2")
		w.Crash("relay-3")
		w.relays = w.relays[:2]
		old := w.old(oldSize)
		if results, _ := w.handIn(old); results[0].Status != api.Retry {
			t.Fatalf("with one custodian, the head got %q", results[0].Status)
		}
		time.Sleep(3 * w.door.custody.Epoch())
		if load := w.door.load(); load.Waiting+load.Uncrowded != 0 {
			t.Errorf("it waits among acknowledged heads: %+v", load)
		}
		w.traffic()
		w.within(time.Minute, "it has its receipt", func() bool { return w.door.lodging.isSafe(old) })
	})
}
