package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestAHeadThatItsLogServesAwaitsThePollUnpublished(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.Tiles)
		w.startBusy()
		judge, waited := w.Node(w.auditors[0]).Auditor.Judge, 0
		for range 10 {
			h := w.Open(log.Grow(7).Note)
			if w.untilHeld(w.relays[0], h); !judge.IsOpen(entry.HeadKey(h)) {
				waited++
			}
			time.Sleep(4130 * time.Millisecond)
		}
		if waited < 10 {
			t.Errorf("only %d of 10 heads had their verdict when they became public", waited)
		}
	})
}
