package relay

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/shared/api"
)

// A client of treepollen/1 knows no tickets. It hands a head in until the answer has a proof.
func TestAnOldHeadIsProvenToAClientThatIgnoresTickets(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		old := w.old(oldSize)
		w.traffic()
		_, ticket := w.handIn(old)
		got, _ := w.await(ticket, 0)
		w.wantProof(old, got, "")
		time.Sleep(time.Minute)

		results, _ := w.handIn(old)
		if results[0].Status != api.Durable {
			t.Errorf("the second hand-in got %+v", results[0])
		}
		var symptom error
		if results[0].Proof == nil {
			symptom = errors.New("the second hand-in of a judged head gets no proof")
		}
		knownbug.Expect(t, "M1", symptom)
	})
}
