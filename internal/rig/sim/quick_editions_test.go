package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAuditorsFollowThePinPastAThiefThoughAnotherEditionComesAtOnce(t *testing.T) {
	forEachTheft(t, func(t *testing.T, w *theft) {
		w.mislead(70_000, 2080)
		w.isBack.Store(true)
		for range 8 { // One of them falls between the first poll of the true head and the decision.
			time.Sleep(time.Second)
			w.amend(w.relays[0], func(*directory.Spec) {})
		}
		w.everyAuditor(2*time.Minute, "has left the thief's branch", func(name string) bool { return w.logStatus(name).Size == w.log.Size() })
	})
}

func TestNewRelaysThatStartBeforeTheNewAuditorsGiveNoAllClear(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 3, simlog.Tiles)
		w.BootAll()
		fork := log.Fork("victim", firstSize-1).Sign(firstSize)
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
		w.step(w.relays[0], func(spec *directory.Spec) {
			for i, node := range spec.Nodes {
				spec.Nodes[i].Leaving = true
				spec.Nodes = append(spec.Nodes, hosttest.Node("new-"+node.Name, node.Role))
			}
		})
		time.Sleep(5 * time.Second)
		for _, name := range w.relays {
			w.Boot(name)
		}
		for range 1000 {
			for _, name := range w.relays {
				if page := (api.Forks{}); w.Get(name, "/v1/forks", &page) && len(page.Forks) == 0 {
					t.Fatalf("%s lists no fork", name)
				}
			}
			time.Sleep(10 * time.Millisecond)
		}
		if len(w.Forks(w.relays[0])) == 0 {
			t.Error("the relay does not catch up")
		}
	})
}
