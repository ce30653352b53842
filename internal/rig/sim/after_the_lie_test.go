package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
)

// foldOnAFork shows the first auditor a fork for four windows. lacked counts the fork's acknowledged heads that it has no copy of.
func foldOnAFork(t *testing.T) (w *world, log *simlog.Log, lacked func() int) {
	log = logOfSize(simlog.Tiles, 10_000)
	w = newWorld(t, 3, 3, directory.Timing{Window: 30 * time.Second}, sim.Log{Log: log})
	branch := log.Fork("victim", 5000).Lead(7)
	log.Show(branch, w.auditors[0])
	w.BootAll()
	log.Grow(1000)
	w.Traffic(w.relays, 20)
	var heads []simlog.Head
	for i := range int64(30) {
		heads = append(heads, branch.Sign(6000+97*i))
		w.mustGive(w.relays[0], heads[i])
	}
	time.Sleep(2 * time.Minute)
	return w, log, func() (count int) {
		for _, h := range heads {
			if _, held := w.Node(w.auditors[0]).Auditor.Judge.Homes.Get(entry.HeadKey(w.Open(h.Note))); !held {
				count++
			}
		}
		return count
	}
}

func TestAnAuditorThatLeavesAForkTakesBackTheHeadsThatItFoldedOnIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, lacked := foldOnAFork(t)
		log.Show(log.Branch, w.auditors[0])
		time.Sleep(time.Minute)
		w.allFind(0, log.Head(), api.Consistent)
		if lacked() > 0 {
			t.Errorf("it lacks %d conflicting heads of which it is a home", lacked())
		}
	})
}

func TestAMisledAuditorKeepsTheHeadsThatOthersCallConflicting(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var symptom error
		if _, _, lacked := foldOnAFork(t); lacked() > 0 {
			symptom = fmt.Errorf("it has folded %d of them", lacked())
		}
		knownbug.Expect(t, "K860", symptom)
	})
}
