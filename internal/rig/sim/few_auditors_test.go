package sim_test

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestARelayOfANetworkWithTwoAuditorsFoldsItsHeads(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 2, directory.Timing{Window: shortWindow}, sim.Log{Log: log})
		w.BootAll()
		old := log.Grow(10)
		w.Within(time.Minute, "the relay has the head", func() bool { return w.lists(w.relays[0], old) })
		log.Grow(10)
		var symptom error
		if time.Sleep(3 * shortWindow); w.lists(w.relays[0], old) {
			symptom = errors.New("a covered head is kept for three windows")
		}
		knownbug.Expect(t, "K44", symptom)
	})
}
