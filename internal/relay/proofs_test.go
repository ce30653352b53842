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

func TestProofsAheadFollowThePollenAndTheLoad(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		const few = 2 * busyAskers / askersPerProof
		first := w.door.Pollen().Grains[0].Head
		time.Sleep(2 * few * 10 * time.Second)
		grainAfter := func(askers int64) intake.Grain {
			old := w.door.Pollen().Grains[0].Head
			w.door.public.prover.askers.Add(askers)
			w.within(30*time.Second, "the pollen moves", func() bool { return w.door.Pollen().Grains[0].Head.Size() > old.Size() })
			return w.door.Pollen().Grains[0]
		}
		if grain := grainAfter(busyAskers); len(grain.Proofs) != few || grain.Proofs.From(first.Tree()) != nil {
			t.Errorf("%d heads are proven ahead, want the latest %d", len(grain.Proofs), few)
		}
		for range 3 { // Each grain's proofs are made of the last one's.
			grain := grainAfter(8 * busyAskers)
			if grain.Proofs.From(first.Tree()) == nil {
				t.Error("a busy relay leaves an older head out")
			}
			for from := range grain.Proofs {
				if err := head.CheckConsistency(from, grain.Head.Tree(), grain.Proofs.From(from)); err != nil {
					t.Error(err)
				}
			}
		}
		if grain := grainAfter(0); len(grain.Proofs) > 0 {
			t.Error("a relay that has fallen idle proves ahead")
		}
	})
}
