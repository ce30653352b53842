package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestThePollenOfAnIdleLogIsNotFolded(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{Window: 3 * time.Minute}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(10 * time.Second)
		last := log.Grow(10)
		time.Sleep(10 * time.Second)
		for i := range 12 {
			w.giveAmongCrowds(log.Sign(last.Size, fmt.Sprint("Timestamp: ", i)))
		}
		time.Sleep(10 * time.Second)
		if held := len(w.public(w.relays[0])); held != 14 {
			t.Fatalf("the relay has %d heads", held)
		}
		for _, relay := range w.relays {
			w.Crash(relay)
			w.Boot(relay)
		}
		time.Sleep(5 * time.Minute)
		w.amend(w.auditors[0], func(*directory.Spec) {})
		time.Sleep(time.Minute)
		for _, relay := range w.relays {
			if pollen, held := w.pollenOfFirstLog(relay), len(w.public(relay)); pollen.IsZero() || held > 2 {
				t.Errorf("%s has the pollen %v, among %d heads", relay, pollen, held)
			}
		}
	})
}
