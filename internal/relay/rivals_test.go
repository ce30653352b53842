package relay

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
)

// Of two rivals that the auditors' branch does not reach, either may be the honest one.
// Released clients read evidence only beside "conflicting".
func TestATicketSaysThatEitherOfTwoRivalsMayBeThePublicOne(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		w.traffic()
		rivals := []head.Head{w.open(w.log.SignRoot(2*logSize, head.Hash{1}, time.Now())), w.open(w.log.SignRoot(2*logSize, head.Hash{2}, time.Now()))}
		w.handIn(rivals...)
		time.Sleep(2 * time.Minute)
		_, ticket := w.handIn(rivals...)
		for i, h := range rivals {
			got, _ := w.await(ticket, i)
			if w.wantEvidence(h, got.Evidence); got.State != api.Conflicting || got.Reason != api.Unresolved {
				t.Errorf("rival %d is %s (%s)", i, got.State, got.Reason)
			}
		}
	})
}
