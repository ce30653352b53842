package mix

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

func TestARoundsHeadsShareFewCarriersAndTheNextRoundHasOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, ever := newNetwork(t, manyRelays, 1), map[string]bool{}
		for range 12 {
			heads, carriers := n.scatteredRound([]int{0, 1, 2, 3, 4, 5, 6, 7}, 12), map[string]bool{}
			n.wantReceipts(2*time.Second, heads)
			n.locked(func() {
				for _, h := range heads {
					carriers[n.exits[h.ID()][0]] = true
				}
			})
			if maps.Copy(ever, carriers); len(carriers) > runner.RoundCarriers || len(carriers) < runner.RoundCarriers*3/4 {
				t.Fatalf("a round had %d carriers", len(carriers))
			}
		}
		if len(ever) < 2*runner.RoundCarriers {
			t.Errorf("all rounds had %d carriers", len(ever))
		}
	})
}

func TestAFirstOfferGoesToItsHomeAndARepeatToTheCarriersOwnAuditor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		entries := map[string][]string{}
		n := newNetwork(t, 3, 5, func(c *hosttest.Cluster) {
			c.Net.Tap = func(_, to, name string, message []byte) {
				mu.Lock()
				defer mu.Unlock()
				if name == runner.StreamName {
					for _, offer := range must.Get(peer.Decode[runner.Frame](message)).Ordinary.Entry.Offers {
						entries[string(offer.Head)] = append(entries[string(offer.Head)], to)
					}
				}
			}
		})
		n.refers.Store(true)
		n.locked(func() { n.upstream = func(string) (_, _ []string) { return []string{"auditor-0"}, nil } })
		n.wantReceipts(2*time.Second, n.scatteredRound([]int{0}, 300)) // These open the links.
		var seen sync.Map
		n.locked(func() {
			n.serve = func(_ context.Context, h head.Head) bool {
				_, again := seen.LoadOrStore(h.ID(), true)
				return again
			}
		})
		heads := n.scatteredRound([]int{0}, 20)
		n.wantReceipts(5*time.Second, heads)
		mu.Lock()
		defer mu.Unlock()
		for _, h := range heads {
			if got, want := entries[string(h.Bytes())], []string{n.homeOf(h, n.envs[0]), "auditor-0"}; !slices.Equal(got, want) {
				t.Errorf("a head was offered to %v, want %v", got, want)
			}
		}
	})
}
