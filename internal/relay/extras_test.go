package relay

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestEvidenceInAnAnswerIsBounded(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		fork := w.open(w.log.Fork("victim", logSize-5).Sign(logSize, strings.Repeat("<", 60_000)))
		results, ticket := w.handIn(slices.Repeat([]head.Head{fork}, 24)...)
		answered, collected := 0, 0
		for i, got := range w.collect(ticket) {
			if answered, collected = answered+len(results[i].Evidence), collected+len(got.Evidence); results[i].Status != api.Durable {
				t.Errorf("head %d got %s", i, results[i].Status)
			}
		}
		if w.wantEvidence(fork, results[0].Evidence); answered > 1<<20 || collected > 1<<20 || collected == 0 {
			t.Errorf("the answer has %d bytes of evidence, and the ticket %d", answered, collected)
		}
	})
}
