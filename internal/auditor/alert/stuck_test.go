package alert_test

import (
	"strings"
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

func TestARelayThatDropsRaisesOneAlertAndALateOneNone(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink := &inbox{name: "a"}
		b.boot(sink)
		for _, state := range []api.Outlook{api.Unknown, api.Late, api.Dropping} {
			b.mu.Lock()
			b.node.Exposure = api.Exposure{State: state}
			b.node.Nodes = []api.NodeStatus{{Name: "relay-7", Exposure: b.node.Exposure}}
			b.mu.Unlock()
			sink.expect(t)
			b.hold(api.LogStatus{}, time.Minute+time.Millisecond)
		}
		if got := sink.expect(t, alert.Dropping); !strings.Contains(got[0].Summary, "relay-7") {
			t.Errorf("got %+v", got)
		}
	})
}
