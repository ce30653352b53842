package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestAnAuditorThatLeavesAForkTakesBackTheHeadsThatItFoldedOnIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 10_000)
		w := newWorld(t, 3, 3, directory.Timing{Window: 30 * time.Second}, sim.Log{Log: log})
		misled, branch := w.auditors[0], log.Fork("victim", 5000).Lead(7)
		log.Show(branch, misled)
		w.BootAll()
		log.Grow(1000)
		w.Traffic(w.relays, 20)
		var heads []simlog.Head
		for i := range int64(30) {
			heads = append(heads, branch.Sign(6000+97*i))
			w.mustGive(w.relays[0], heads[i])
		}
		lacked := func() (count int) {
			for _, h := range heads {
				_, held := w.Node(misled).Auditor.Judge.Homes.Get(entry.HeadKey(w.Open(h.Note)))
				if !held {
					count++
				}
			}
			return count
		}
		if time.Sleep(2 * time.Minute); lacked() == 0 {
			t.Fatal("the misled auditor has folded none")
		}
		log.Show(log.Branch, misled)
		time.Sleep(time.Minute)
		w.allFind(0, log.Head(), api.Consistent)
		if lacked() > 0 {
			t.Errorf("it lacks %d conflicting heads of which it is a home", lacked())
		}
	})
}
