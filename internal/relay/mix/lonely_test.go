package mix

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestHeadsFindTheOneRelayInReach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, lonely, bridge := newNetwork(t, 400, 1), relayName(0), relayName(333)
		n.Net.Partition(func(from, to string) bool { return from == lonely && to != bridge || to == lonely && from != bridge })
		n.locked(func() {
			n.upstream = func(relay string) (auditors, relays []string) {
				if relay == lonely {
					return nil, []string{bridge}
				}
				return []string{"auditor-0"}, nil
			}
		})
		heads := n.handIn(0, 100)
		n.crowdAt(0)
		began := time.Now()
		n.wantReceipts(10*time.Minute, heads)
		var symptom error
		if took := time.Since(began); took > 40*time.Second {
			symptom = fmt.Errorf("the heads took %v", took)
		}
		knownbug.Allow(t, "K220", symptom)
	})
}
