package mix

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

func TestSilencingHonestCarriersGivesALiarNoLargerShareOfFirstHops(t *testing.T) {
	const relays, count = 10, 200
	share := func(silence time.Duration) (got int64) {
		bubble.Test(t, func(t *testing.T) {
			n := newNetwork(t, relays, 1)
			var offered atomic.Int64
			n.lieAt(1, func(*runner.Offer) *flow.Result { offered.Add(1); return nil })
			n.Net.Partition(func(from, to string) bool {
				return silence > 0 && from == relayName(0) && strings.HasPrefix(to, "relay") && to != relayName(1)
			})
			n.handIn(0, count)
			n.crowdAt(0)
			time.Sleep(max(silence, 4*time.Second))
			got = offered.Load()
		})
		return got
	}
	var symptom error
	if calm, silenced := share(0), share(4*time.Second); calm > count/3 {
		t.Errorf("with no fault the liar is offered %d of %d heads", calm, count)
	} else if silenced > count/3 {
		symptom = fmt.Errorf("the liar is offered %d of %d heads, in place of %d", silenced, count, calm)
	}
	knownbug.Expect(t, "K208", symptom)
}
