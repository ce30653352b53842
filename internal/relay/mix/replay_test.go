package mix

import (
	"context"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

func TestAReplayedReceiptEndsNoOffer(t *testing.T) {
	for name, outage := range map[string]time.Duration{"the auditor is up": 0, "no auditor takes heads for a while": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newNetwork(t, 20, 1)
				heads, kept := n.handIn(0, 200), map[string]*receipt.Receipt{}
				for _, h := range heads {
					kept[string(h.Bytes())] = &receipt.Issue("auditor-0", hosttest.Key("auditor-0"), []receipt.Finding{{Head: receipt.SubjectOf(h)}})[0]
				}
				hop.Pass.Handle(n.envs[1].Mux, answering(kept))
				time.Sleep(time.Minute)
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

func TestAnAuditorsWrongClockHoldsUpNoLongLine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 1)
		heads := n.handIn(0, 6000)
		findings, early := make([]receipt.Finding, len(heads)), map[string]*receipt.Receipt{}
		for i, h := range heads {
			findings[i].Head = receipt.SubjectOf(h)
		}
		for i, r := range receipt.Issue("auditor-0", hosttest.Key("auditor-0"), findings) {
			early[string(heads[i].Bytes())] = &r
		}
		for _, env := range n.envs {
			hop.Pass.Handle(env.Mux, answering(early))
		}
		time.Sleep(time.Minute)
		n.crowdAt(0)
		n.wantReceipts(15*time.Second, heads)
	})
}

// answering gives the receipts that it has kept.
func answering(kept map[string]*receipt.Receipt) func(context.Context, string, hop.Part) (hop.Reply, error) {
	return func(_ context.Context, _ string, part hop.Part) (reply hop.Reply, _ error) {
		for _, offer := range part.Offers {
			reply.Results = append(reply.Results, hop.Result{Token: offer.Token, Receipt: kept[string(offer.Head)]})
		}
		return reply, nil
	}
}
