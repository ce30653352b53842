package relay

import (
	"reflect"
	"testing"

	"keelstone.example/treepollen/internal/shared/api"
)

func TestASkippedHeadCanStillBeCollectedLater(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		first, second := w.open(w.log.Sign(1000)), w.open(w.log.Sign(2000))
		_, ticket := w.handIn(first, second)
		w.traffic()
		w.await(ticket, 0)
		w.await(ticket, 1)
		got, _ := w.door.Collect(ticket, 0, 200)
		if w.wantProof(second, got[1], ""); !reflect.DeepEqual(got[0], api.Collected{State: api.Skipped}) {
			t.Errorf("the skipped head got %+v", got[0])
		}
		w.wantProof(first, w.collect(ticket)[0], "")
	})
}
