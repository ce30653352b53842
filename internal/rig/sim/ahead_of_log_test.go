package sim_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestAForkAheadOfItsLogWaitsForNoPoll(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		var old, larger []time.Duration
		for i := range int64(11) {
			old = append(old, w.untilHeld(w.relays[0], w.Open(oldFork(log, 70_001+3001*i).Note)))
			time.Sleep(1130 * time.Millisecond)
			larger = append(larger, w.untilHeld(w.relays[0], w.Open(oldFork(log, firstSize+1000+300*i).Note)))
			time.Sleep(1130 * time.Millisecond)
		}
		slices.Sort(old)
		slices.Sort(larger)
		if larger[5] > old[5]+350*time.Millisecond {
			t.Errorf("half are held after %v, and of old forks after %v", larger[5], old[5])
		}
	})
}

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
