package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestTheLongestTickKeepsNoForkFromTheAuditors(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 5, 3, directory.Timing{Tick: time.Minute, Lease: 2 * time.Minute}, sim.Log{Log: log}).startBusy()
		fork := log.Fork("victim", 500).Sign(700)
		w.mustGive(w.relays[0], fork)
		w.exposed(10*time.Minute, fork)
	})
}
