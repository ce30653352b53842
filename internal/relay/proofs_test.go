package relay

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
)

func TestOnlySettledHeadsAreProvenAhead(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		settled := w.door.Pollen().Grains[0].Head
		time.Sleep(30 * time.Second)
		before := w.door.Pollen().Grains[0]
		if len(before.Proofs) > 0 {
			t.Error("an idle relay proves ahead")
		}
		// One client makes no crowd, so its head stays pending.
		pending := w.open(w.log.Sign(settled.Size() + 1))
		for range busyAskers {
			w.door.Admit(t.Context(), intake.HandIn{Client: address(1), Heads: []head.Head{settled, pending}, Pollen: w.door.Pollen()})
		}
		w.within(30*time.Second, "new pollen has proofs", func() bool { return len(w.door.Pollen().Grains[0].Proofs) > 0 })
		grain := w.door.Pollen().Grains[0]
		if grain.Proofs.From(settled.Tree()) == nil || grain.Proofs.From(pending.Tree()) != nil {
			t.Error("the proofs are not those of the settled heads")
		}
		heads := []head.Head{settled, pending}
		results, _ := w.handIn(heads...)
		for i, h := range heads {
			if err := head.CheckConsistency(h.Tree(), grain.Head.Tree(), results[i].Proof); err != nil {
				t.Errorf("head %d: %v", i, err)
			}
		}
	})
}
