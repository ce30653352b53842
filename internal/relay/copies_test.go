package relay

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAClientThatHandsInBackToBackWaitsForNoOthers(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		settled, began := w.door.Pollen().Grains[0].Head, time.Now()
		for range 300 {
			results, _ := w.door.Admit(t.Context(), intake.HandIn{Client: address(1), Heads: []head.Head{settled}})
			if results[0].Status != api.Durable {
				t.Fatalf("got %+v", results[0])
			}
		}
		if took := time.Since(began); took > 7*time.Second {
			t.Errorf("300 hand-ins took %v", took)
		}
	})
}
