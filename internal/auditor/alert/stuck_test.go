package alert_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestOnlyTheWantOfReceiptsRaisesStuck(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink := &inbox{name: "a"}
		b.boot(sink)
		for _, stuck := range []api.Stuck{api.NoCrowd, api.NoReceipts} {
			b.mu.Lock()
			b.node.Stuck = stuck
			b.mu.Unlock()
			sink.expect(t)
			b.hold(api.LogStatus{}, time.Minute+time.Millisecond)
		}
		sink.expect(t, alert.Stuck)
	})
}
