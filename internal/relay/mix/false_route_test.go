package mix

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
)

func TestOnlyAnAuditorsAnswerMakesARouteAWayOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4, 1)
		defer n.Close()
		n.locked(func() {
			n.upstream = func(relay string) (auditors, relays []string) {
				if relay == relayName(0) {
					return []string{"auditor-0"}, nil
				}
				return nil, []string{relayName(0)}
			}
		})
		expect := func(reaches bool) {
			t.Helper()
			time.Sleep(2 * watchPause)
			for range 60 {
				time.Sleep(time.Second)
				if m := n.mixes[1]; m.HasWayOut() != reaches || m.Load().Outage == reaches {
					t.Fatalf("the route is true: %v; a way out: %v; an outage: %v", reaches, m.HasWayOut(), m.Load().Outage)
				}
			}
		}
		expect(true)
		n.Crash("auditor-0")
		expect(false)
		n.startAuditor("auditor-0")
		expect(true)
	})
}
