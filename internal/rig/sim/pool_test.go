package sim_test

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAnOverfullPoolPushesOutNoAcknowledgedFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log, flooder := simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize}), simlog.New(simlog.Config{Origin: "example.com/other", Size: firstSize})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log}, sim.Log{Log: flooder})
		w.BootAll()
		time.Sleep(10 * time.Second)
		fork := oldFork(log, 1_000_001)
		w.mustGive(w.relays[0], fork)
		conflict, refused := w.Open(flooder.Fork("flood", firstSize-7).Sign(firstSize, strings.Repeat("x", 60_000)).Note), 0
		for i := range 800 { // 48 MB from 40 clients, who are no crowd.
			if w.HandIn(w.relays[0], sim.Client(i%40), conflict).Status != api.Durable {
				refused++
			}
		}
		if time.Sleep(time.Minute); refused == 0 || w.Verdict(w.auditors[0], w.Open(fork.Note)) != "" {
			t.Fatalf("the pool did not fill before the crowd: %d were refused", refused)
		}
		w.Traffic(w.relays, 60)
		w.exposed(30*time.Second, fork)
	})
}
