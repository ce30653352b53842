package sim_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestASoleAuditorsSuccessorBeginsAtItsLastCosignedHead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
		w := newWorld(t, 4, 2, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		nodes, former, later := w.Directory().Spec().Nodes, w.auditors[0], w.auditors[1]
		leaveOut := func(name string) *directory.Directory {
			return w.Amend(func(spec *directory.Spec) {
				spec.Quorum = 1
				spec.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(n directory.Node) bool { return n.Name == name })
			})
		}
		leaveOut(later)
		w.BootAll()
		w.Within(time.Minute, "size 500 is cosigned", func() bool { return w.cosign(former, log.Branch, 500) })
		for size := int64(510); size <= 600; size += 10 {
			time.Sleep(130 * time.Millisecond)
			w.mustCosign(former, log.Branch, size)
		}
		w.Crash(former)
		d := leaveOut(former)
		for _, name := range w.relays {
			_ = w.Node(name).Env.Directory.Offer(d.Bytes()) // Another node may have been faster.
		}
		w.Boot(later)
		time.Sleep(30 * time.Second)
		if size := w.logStatus(later).Size; size != 600 {
			t.Fatalf("the branch has size %d", size)
		}
		if w.cosign(later, log.Fork("fork", 595), 700) {
			t.Error("the successor has cosigned a fork of the last cosigned head")
		}
		w.mustCosign(later, log.Branch, 710)
		w.Within(5*time.Minute, "the relays follow", sim.Every(w.relays, func(name string) bool { return w.logStatus(name).Size == 710 }))
	})
}
