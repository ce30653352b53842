package sim_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestTheHashesOfFoldedHeadsOutliveTheDiskOfTheLastOfThreeAuditors(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := foldedWorld(t, 3, simlog.Tiles)
		last := w.auditors[0]
		w.amend(last, func(spec *directory.Spec) {
			spec.Quorum, spec.Nodes = 1, slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return slices.Contains(w.auditors[1:], n.Name) })
		})
		for _, name := range w.auditors[1:] {
			w.Crash(name)
		}
		time.Sleep(time.Minute)
		if err := w.lacksRoots(last, heads); err != nil {
			t.Fatal(err)
		}
		log.Set(simlog.Dark)
		w.wipe(last)
		time.Sleep(2 * time.Minute)
		if err := w.lacksRoots(last, heads); err != nil {
			t.Error(err)
		}
	})
}
