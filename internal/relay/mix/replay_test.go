package mix

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
)

func TestAReplayedReceiptEndsNoOffer(t *testing.T) {
	for name, outage := range map[string]time.Duration{"the auditor is up": 0, "no auditor takes heads for a while": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newNetwork(t, 4, 1)
				var kept sync.Map
				var replays atomic.Bool
				// The liar has the true receipt of each head's first offer through it, and then gives that again.
				n.lieAt(1, func(offer *runner.Offer) *flow.Result {
					h := must.Get(n.log.logs.Open(offer.Head))
					if !replays.Load() {
						kept.Store(h.ID(), receipt.Issue("auditor-0", hosttest.Key("auditor-0"), []receipt.Finding{{Head: offer.Nonce.Subject(h)}})[0])
					}
					first, _ := kept.Load(h.ID())
					return &flow.Result{Receipt: peer.Encode(first)}
				})
				heads := n.handIn(0, 200)
				n.crowdAt(0)
				n.wantReceipts(time.Minute, heads)
				n.locked(func() { clear(n.exits); clear(n.receipts) })
				replays.Store(true)
				n.size = 0
				n.handIn(0, len(heads))
				if outage > 0 {
					n.Crash("auditor-0")
				}
				n.crowdAt(0)
				if time.Sleep(outage); outage > 0 {
					n.startAuditor("auditor-0")
				}
				n.wantReceipts(time.Minute, heads)
				n.wantOut(heads)
			})
		})
	}
}

func (n *network) wantOut(heads []head.Head) {
	n.t.Helper()
	for _, h := range heads {
		if !n.isOut(h) {
			n.t.Fatalf("the head of size %d has its receipt, and has reached no auditor", h.Size())
		}
	}
}
