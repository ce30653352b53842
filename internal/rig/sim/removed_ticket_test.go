package sim_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestARemovedRelayAnswersATicketThatWantsAllCosigners(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 5, 4, simlog.Tiles)
		w.BootAll()
		removed := w.relays[0]
		relay, heads := w.Node(removed).Relay, []head.Head{w.Open(log.Sign(firstSize / 2).Note)}
		_, ticket := relay.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: heads, Pollen: &intake.Pollen{IsFull: true}})
		next := w.Amend(func(spec *directory.Spec) {
			spec.Nodes = slices.DeleteFunc(spec.Nodes, func(node directory.Node) bool { return node.Name == removed })
		})
		must.Do(w.Node(removed).Env.Directory.Offer(next.Bytes()))
		w.Within(time.Minute, "the relay says so", func() bool { return w.Status(removed).Problem != "" })
		if got, known := relay.Collect(ticket); !known || got[0].Common != "" {
			t.Errorf("the ticket %q gets %+v", ticket, got)
		}
	})
}
