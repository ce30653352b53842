package pollen

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host/hosttest"
)

func TestRelaysAskTheirSteadyAuditorsFirstAndSpreadEvenly(t *testing.T) {
	const relays, auditors = 50, 10
	d, asked := hosttest.New(t, relays, auditors).Directory(), map[string]int{}
	for _, relay := range d.Relays() {
		for _, auditor := range inTurn(d, relay.Name)[:2] {
			if asked[auditor.Name]++; !slices.Contains(feed.SteadyPeers(d, relay.Name), auditor.Name) {
				t.Errorf("%s asks %s, which it does not follow", relay.Name, auditor.Name)
			}
		}
	}
	for name, count := range asked {
		if count != 2*relays/auditors {
			t.Errorf("%s is asked by %d relays", name, count)
		}
	}
}
