package mix

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

func TestAReceiptThatIsReplayedSoonEndsNoOffer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 1)
		heads, kept := n.handIn(0, 200), map[string]*receipt.Receipt{}
		for _, h := range heads {
			kept[string(h.Bytes())] = &receipt.Issue("auditor-0", hosttest.Key("auditor-0"), []receipt.Finding{{Head: receipt.SubjectOf(h)}})[0]
		}
		hop.Pass.Handle(n.envs[1].Mux, answering(kept))
		time.Sleep(10 * time.Second)
		n.crowdAt(0)
		n.wantReceipts(5*time.Minute, heads)
		var symptom error
		if lost := slices.DeleteFunc(heads, n.isOut); len(lost) > 0 {
			symptom = fmt.Errorf("%d heads have their receipts, and have reached no auditor", len(lost))
		}
		knownbug.Expect(t, "U2", symptom)
	})
}
