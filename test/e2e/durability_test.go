package e2e

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAcknowledgedHeadSurvivesTwoLostDisks(t *testing.T) {
	for _, c := range []struct {
		name     string
		relays   int
		comeBack bool
	}{
		{"3 relays, both come back", 3, true},
		{"3 relays, lost for good", 3, false},
		{"7 relays, both come back", 7, true},
		{"7 relays, lost for good", 7, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, c.relays, 2)
			others := w.ring(w.Relays[0])
			lost := []*localnet.Node{w.Relays[0], others[0]}
			w.traffic(others[1:]...)
			victim := w.log.Fork("victim", w.log.Size()-1).Sign(w.log.Size())
			w.acknowledged(w.newClient(), lost[0], victim)
			for _, node := range lost {
				node.Kill()
			}
			for _, node := range lost {
				wipe(node)
			}
			if c.comeBack {
				w.restart(lost...)
			}
			w.awaitProof(victim)
		})
	}
}

func TestCustodiansCannotReadAParcelAndHeirsMixIt(t *testing.T) {
	w := newWorld(t, 7, 2)
	others := w.ring(w.Relays[0])
	victim := w.log.Fork("victim", w.log.Size()-1).Sign(w.log.Size())
	w.acknowledged(w.newClient(), w.Relays[0], victim)
	w.Relays[0].Kill()
	others[0].Kill()
	if i := slices.IndexFunc(w.Nodes()[1:], func(node *localnet.Node) bool { return onDisk(node, victim) }); i >= 0 {
		t.Fatalf("%s has the head in the clear", w.Nodes()[1+i].Name)
	}
	wipe(w.Relays[0])
	wipe(others[0])
	// Only now is there any crowd, so the head can come from custody alone.
	w.traffic(others[1:]...)
	w.awaitProof(victim)
}

func TestRelayWithoutCustodiansSaysRetryAndStillMixes(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.Relays[1].Kill()
	w.Relays[2].Pause()
	defer w.Relays[2].Resume()
	victim := w.log.Fork("victim", w.log.Size()-1).Sign(w.log.Size())
	if got := w.handInAs(w.newClient(), w.Relays[0], victim); got != client.Retry {
		t.Errorf("a new head was answered %q", got)
	}
	if got := w.handInAs(w.newClient(), w.Relays[0], w.log.Head()); got != client.Retry {
		t.Errorf("a settled head was answered %q", got)
	}
	w.traffic(w.Relays[0])
	w.awaitVerdict(victim, api.Conflicting)
}
