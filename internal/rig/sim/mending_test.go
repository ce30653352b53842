package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestARelayCallsMendingAProblemOnlyIfItLasts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 5, 1, simlog.Tiles)
		w.BootAll()
		w.mustGive(w.relays[4], oldFork(log, 1_000_001))
		w.remove(w.relays[0], w.relays[4])
		unready := false
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
			for _, name := range w.relays {
				status := w.Status(name)
				if unready = unready || !status.Ready; status.Problem != "" {
					t.Fatalf("%s says %q", name, status.Problem)
				}
			}
		}
		if !unready {
			t.Error("every relay said ready throughout")
		}
		w.Crash(w.relays[2]) // After the next removal, too few are left for the copies.
		w.remove(w.relays[0], w.relays[3])
		w.Within(6*time.Minute, "the relay says what it cannot mend", func() bool { return w.Status(w.relays[0]).Problem != "" })
	})
}
