package pollen

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestRelaysAskTheirSteadyAuditorsFirstAndSpreadEvenly(t *testing.T) {
	const relays, auditors = 50, 10
	d, asked := hosttest.New(t, relays, auditors).Directory(), map[string]int{}
	for _, relay := range d.Relays() {
		for _, auditor := range feed.AuditorsFor(d, relay.Name)[:2] {
			if asked[auditor]++; !slices.Contains(feed.SteadyPeers(d, relay.Name), auditor) {
				t.Errorf("%s asks %s, which it does not follow", relay.Name, auditor)
			}
		}
	}
	for name, count := range asked {
		if count != 2*relays/auditors {
			t.Errorf("%s is asked by %d relays", name, count)
		}
	}
}
