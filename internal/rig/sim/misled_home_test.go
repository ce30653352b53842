package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAForkedHeadIsProvenThoughItsFirstHomeFollowsThatFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1_000_000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		misled, branch := w.auditors[0], log.Fork("victim", 5000).Lead(7)
		log.Show(branch, misled)
		w.BootAll()
		log.Grow(1000)
		w.Traffic(w.relays, 20)
		time.Sleep(30 * time.Second)
		var heads []simlog.Head
		for i := range int64(24) {
			heads = append(heads, branch.Sign(6000+39_097*i))
			w.mustGive(w.relays[0], heads[i])
		}
		time.Sleep(time.Minute)
		for _, h := range heads {
			w.Within(0, fmt.Sprint("size ", h.Size, " is in evidence"), sim.Every(w.auditors[1:], func(name string) bool { return w.Proves(name, w.Open(h.Note)) }))
			if got := w.follow(w.relays[1], w.Open(h.Note), time.Minute); got.State != api.Conflicting {
				t.Errorf("the victim of size %d is told %q", h.Size, got.State)
			}
		}
	})
}
