package relay

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAHandInThatTheFullPoolTurnsAwayGetsNoTicket(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		long := w.open(w.log.Sign(oldSize, strings.Repeat("x", 60<<10)))
		in := intake.HandIn{Client: address(1), Heads: slices.Repeat([]head.Head{long}, api.MaxHeads), Pollen: w.door.Pollen()}
		if _, ticket := w.door.Admit(t.Context(), in); ticket == "" {
			t.Fatal("the heads that filled their client's share of the pool got no ticket")
		}
		if results, ticket := w.door.Admit(t.Context(), in); results[0].Status != api.Retry || ticket != "" {
			t.Errorf("heads that found no room got %q and the ticket %q", results[0].Status, ticket)
		}
	})
}
