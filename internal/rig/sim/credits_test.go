package sim_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// creditsSeen lists the credit that a relay grants a neighbour, and when, while so many heads wait there for a crowd.
func creditsSeen(t *testing.T, pending int) (seen []string) {
	w, log := oldWorld(t, 6, 3, simlog.Tiles)
	w.BootAll()
	victim, spy := w.relays[0], w.Start(w.relays[1], func(host.Env) func(context.Context) { return nil })
	began := time.Now().Truncate(time.Minute).Add(time.Minute)
	time.Sleep(time.Until(began))
	var mu sync.Mutex
	link, err := spy.Net.Open(t.Context(), victim, runner.StreamName, func(*peer.Stream) (peer.Receive, error) {
		return peer.Decoding(func(f *runner.Frame) error {
			mu.Lock()
			defer mu.Unlock()
			frames.Each(f, func(lane frames.Lane, p *runner.Part) {
				if p.Limit > 0 {
					seen = append(seen, fmt.Sprint(time.Since(began), lane, p.Limit))
				}
			})
			return nil
		}), nil
	})
	if err != nil {
		t.Fatal(err)
	}
	// The victim answers for a head of an unknown log itself, so no other node's draws blur its timing.
	probe := simlog.New(simlog.Config{Origin: "example.com/unknown", Size: 1}).Head().Note
	for second := range int64(10) {
		time.Sleep(time.Until(began.Add(time.Duration(second+1) * time.Second)))
		heads := w.oldHeads(log, 1000+1000*second, 1, pending)
		if pending > 0 {
			heads[0] = w.Open(log.Fork(fmt.Sprint("victim", second), firstSize-3).Sign(firstSize).Note)
		}
		part := runner.Parts{Carrier: runner.Part{Offers: []*runner.Offer{frames.OfferOf(probe)}}}
		link.Send(peer.Encode(runner.Frame{Urgent: part, Ordinary: part}))
		if got := w.giveAll(victim, heads); got[api.Durable] != pending {
			t.Fatal(got)
		}
	}
	time.Sleep(time.Until(began.Add(20 * time.Second)))
	mu.Lock()
	defer mu.Unlock()
	return slices.Clone(seen)
}

func TestCreditsTellANeighbourNothingOfPendingHeads(t *testing.T) {
	t.Parallel()
	var none, many []string
	bubble.Test(t, func(t *testing.T) { none = creditsSeen(t, 0) })
	bubble.Test(t, func(t *testing.T) { many = creditsSeen(t, 96) })
	if len(none) < 20 || !slices.Equal(none, many) {
		t.Errorf("with no head, the neighbour sees\n%q\nand with many\n%q", none, many)
	}
}
