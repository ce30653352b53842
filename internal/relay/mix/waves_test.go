package mix

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// rounds has a round each second, in which the first relays each release some heads.
func (n *network) rounds(count, relays, headsEach int) (heads []head.Head) {
	for range count {
		for relay := range relays {
			heads = append(heads, n.handIn(relay, headsEach)...)
		}
		n.crowdAt(0, 1)
		time.Sleep(time.Second)
	}
	return heads
}

func TestARoundsResultsComeBackInOneFrameALink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var up, down atomic.Int64
		count := func(_, _, name string, message []byte) {
			if name != runner.StreamName {
				return
			}
			if part := must.Get(peer.Decode[runner.Frame](message)).Ordinary.Carrier; part.Offers != nil {
				up.Add(1)
			} else if part.Limit > 0 {
				down.Add(1)
			}
		}
		n := newNetwork(t, 8, 3, func(c *hosttest.Cluster) { c.Net.Tap = count })
		n.locked(func() {
			n.serve = func(ctx context.Context, h head.Head) bool {
				return clock.Sleep(ctx, time.Duration(h.Size()%25)*10*time.Millisecond)
			}
		})
		n.wantReceipts(3*time.Second, n.rounds(10, 8, 32))
		up.Store(0)
		down.Store(0)
		if n.wantReceipts(3*time.Second, n.rounds(5, 8, 32)); 10*down.Load() > 11*up.Load() || up.Load() > 5*8*7 {
			t.Errorf("five rounds took %d frames up and %d down", up.Load(), down.Load())
		}
	})
}

func TestHeadsLeaveWithinSecondsOfAPartition(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 8, 1)
		n.rounds(8, 1, 200)
		isFar := func(name string) bool { return strings.HasPrefix(name, "relay") && name >= relayName(4) }
		n.Net.Partition(func(from, to string) bool { return isFar(from) != isFar(to) })
		n.wantReceipts(2*time.Second, n.rounds(5, 1, 200))
	})
}
