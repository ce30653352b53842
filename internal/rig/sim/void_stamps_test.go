package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAProofAtRelaysOutlivesTheKeysAndDisksOfItsHomes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := newRekeying(t, 3)
		const size = 12_345
		old := signOld(log.Branch, size)
		w.mustGive(w.relays[0], old)
		w.Traffic(w.relays, 60)
		w.Within(time.Minute, "the homes have the head", func() bool { return w.copies(w.Open(old.Note)) == 3 })
		time.Sleep(10 * time.Second)
		w.listNewKeys()
		w.switchKeys(w.all...)
		w.awaitEdition()
		w.step(w.relays[0], func(spec *directory.Spec) {
			for i := range spec.Nodes {
				spec.Nodes[i].OldKey = nil
			}
		})
		w.awaitEdition()
		log.Set(simlog.Dark)
		for _, name := range w.auditors {
			w.SetDisk(name, kv.NewMemory())
		}
		for _, name := range w.auditors {
			w.Boot(name)
		}
		if err := w.missed(log, size); err != nil {
			t.Error(err)
		}
		if got := w.Verdict(w.auditors[0], w.Open(old.Note)); got != api.Consistent {
			t.Errorf("a proven head is %q", got)
		}
	})
}
