package sim_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestSlowNodesGetNoStandInsAndSetNobodyTouring(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000, Rate: 1, Interval: time.Minute})
		w := newWorld(t, 8, 5, directory.Timing{}, sim.Log{Log: log})
		slow := []string{w.auditors[0], w.relays[0], w.relays[1]}
		var isSlow atomic.Bool
		w.Net.Work = func(node, _ string, _ int) {
			if isSlow.Load() && slices.Contains(slow, node) {
				time.Sleep(2 * time.Second) // Each way, so a call takes 4 s.
			}
		}
		var visits, appointments atomic.Int32
		w.Net.Tap = func(from, _, method string, request []byte) {
			switch method {
			case string(feed.Pull):
				if want, _ := peer.Decode[feed.Want](request); want.Trade && slices.Contains(w.relays, from) {
					visits.Add(1)
				}
			case "home.greet":
				if greeting, _ := peer.Decode[map[string]any](request); greeting["x"] != nil {
					appointments.Add(1)
				}
			}
		}
		repairsIn := func(spell time.Duration) (int32, int32) {
			visits.Store(0)
			appointments.Store(0)
			time.Sleep(spell)
			return visits.Load(), appointments.Load()
		}
		w.BootAll()
		time.Sleep(time.Minute)
		isSlow.Store(true)
		if visited, appointed := repairsIn(2 * time.Minute); visited+appointed > 0 {
			t.Errorf("slow nodes caused %d visits by relays, and %d greetings to stand-ins", visited, appointed)
		}
		w.Crash(slow[0])
		if visited, appointed := repairsIn(30 * time.Second); visited == 0 || appointed == 0 {
			t.Errorf("a dead auditor caused %d visits by relays, and %d greetings to stand-ins", visited, appointed)
		}
		isSlow.Store(false)
		time.Sleep(10 * time.Second) // The last frames arrive.
	})
}
