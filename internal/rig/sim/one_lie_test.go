package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestABranchShownToOneAuditorDoesNotBecomeThePollenOfASlowlyPolledLog(t *testing.T) {
	for _, api := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(api), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const poll = 20 * time.Second
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: api, Size: 1000})
				w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Poll = poll.String() })
				w.BootAll()
				time.Sleep(poll)
				view := log.Fork("victim", 1000).Lead(100)
				log.Show(view, w.auditors[0])
				w.held(2*poll, view.Head())
				time.Sleep(poll)
				pollenIs := func(size int64) {
					for _, relay := range w.relays {
						if pollen := w.pollenOfFirstLog(relay); pollen.Tree() != log.Tree(size) {
							t.Errorf("%s has the pollen %d, not the true head %d", relay, pollen.Size(), size)
						}
					}
				}
				pollenIs(1000)
				log.Grow(200)
				time.Sleep(3 * poll)
				pollenIs(1200)
			})
		})
	}
}
