package sim_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestRelaysKeepAForkThroughAnEditionWithoutAuditors(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 1, simlog.Tiles)
		w.startBusy()
		listed := w.Directory().Spec()
		nodes, quorum := slices.Clone(listed.Nodes), listed.Quorum
		w.Crash(w.auditors[0])
		w.amend(w.relays[0], func(spec *directory.Spec) {
			spec.Quorum = 0
			spec.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(n directory.Node) bool { return n.Role == directory.Auditor })
		})
		for _, name := range w.relays[1:] {
			_ = w.Node(name).Env.Directory.Offer(w.Directory().Bytes()) // Another node may have been faster.
		}
		time.Sleep(time.Minute)
		fork := oldFork(log, 5001)
		w.mustGive(w.relays[1], fork)
		w.wipe(w.relays[2])
		time.Sleep(time.Minute)

		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Nodes, spec.Quorum = nodes, quorum })
		w.Boot(w.auditors[0])
		w.exposed(10*time.Minute, fork)
	})
}
