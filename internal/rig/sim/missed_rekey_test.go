package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestARelayThatMissedARekeyOpensNoParcelOfTheLiveOwner(t *testing.T) {
	t.Run("no new key", func(t *testing.T) {
		simulate(t, func(t *testing.T) {
			if err := openedAfterAnOutage(t, func(*rekeying, string) { time.Sleep(35 * time.Second) }); err != nil {
				t.Error(err)
			}
		})
	})
	t.Run("a new key", func(t *testing.T) {
		simulate(t, func(t *testing.T) {
			if err := openedAfterAnOutage(t, (*rekeying).replaceKeyOf); err != nil {
				t.Error(err)
			}
		})
	})
}

func (w *rekeying) replaceKeyOf(name string) {
	changeEntry := func(change func(*directory.Node)) {
		w.step(name, func(spec *directory.Spec) {
			change(&spec.Nodes[slices.IndexFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == name })])
		})
		time.Sleep(2 * time.Second)
	}
	changeEntry(func(n *directory.Node) { n.Key, n.OldKey = hosttest.Node("new "+name, n.Role).Key, n.Key })
	w.switchKeys(name)
	time.Sleep(30 * time.Second)
	changeEntry(func(n *directory.Node) { n.OldKey = nil })
}

func openedAfterAnOutage(t *testing.T, meanwhile func(w *rekeying, owner string)) error {
	w, log := newRekeying(t, 5)
	owner, away := w.relays[0], w.relays[1]
	w.mustGive(owner, signOld(log.Branch, 12_345))
	time.Sleep(2 * time.Second)
	w.Crash(away)
	meanwhile(w, owner)
	w.Within(time.Minute, "the others are ready", sim.Every(without(w.all, away), w.readyUnderLastEdition))
	w.Boot(away)
	time.Sleep(20 * time.Second)
	w.awaitEdition()
	if opened := w.counted(away, "treepollen_custody_inherited_total"); opened > 0 {
		return fmt.Errorf("%s has opened %v parcels of relays that never lost touch", away, opened)
	}
	return nil
}
