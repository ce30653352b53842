package sim_test

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestTwoEditionsThatCannotComeTogetherAreShownUntilTheNext(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 3, 2, simlog.Tiles)
		for _, name := range w.auditors {
			w.Amend(func(spec *directory.Spec) { spec.Serial, spec.Salt = 2, name })
			w.Boot(name)
		}
		for _, name := range w.relays {
			w.Boot(name)
		}
		// Simulated nodes do not trade editions by themselves.
		a, b := w.Node(w.auditors[0]).Env.Directory, w.Node(w.auditors[1]).Env.Directory
		if a.Settle(b.Get().Bytes()) == nil || b.Settle(a.Get().Bytes()) == nil {
			t.Fatal("a node took another salt")
		}
		shows := func(name string) bool {
			for _, node := range w.Status(name).Nodes {
				if strings.Contains(node.Problem, "two editions") {
					return true
				}
			}
			return false
		}
		w.everyAuditor(90*time.Second, "shows the split", shows)
		must.Do(w.Node(w.auditors[0]).Env.Directory.Offer(w.Amend(func(*directory.Spec) {}).Bytes()))
		w.everyAuditor(time.Minute, "shows it no more", func(name string) bool { return !shows(name) })
	})
}
