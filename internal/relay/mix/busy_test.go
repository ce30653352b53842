package mix

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// Each offer shows the head's relay to one more carrier.
func TestOffersThatKeepFailingBackOffThoughOthersGetReceipts(t *testing.T) {
	for _, swallowed := range []bool{false, true} {
		source, heads, offers, failed := flow.NewSource[int](runner.SourceOptions(false)), 0, uint64(0), 0
		source.Replied(flow.Replies{Limit: 10_000}, nil)
		for beat := range int(time.Minute / runner.Beat) {
			oneABeat := func() (int, bool) {
				isNew := heads == beat
				heads = beat + 1
				return beat, isNew
			}
			for _, h := range source.Beat(oneABeat) {
				if h == 0 {
					failed++
				}
				if h > 0 || !swallowed {
					source.Replied(flow.Replies{Results: []flow.Result{{Offer: offers, Receipt: []byte{1}}}}, func(h int, _ []byte) bool { return h > 0 })
				}
				offers++
			}
		}
		if failed < 12 || failed > 18 {
			t.Errorf("swallowed %v: a head took %d roads in a minute", swallowed, failed)
		}
	}
}

func TestALongLineOfHeadsThatAreDoneHoldsUpNoFork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 1)
		settled, fork := n.log.head(1), n.log.head(2)
		n.locked(func() {
			n.done = func(h head.Head) bool {
				time.Sleep(time.Millisecond) // As for a head that is read back from the disk.
				return h.ID() == settled.ID()
			}
		})
		for client := range 30_000 {
			n.mixes[0].HandIn(address(client), []Entry{{Head: settled}})
		}
		time.Sleep(3 * time.Second)
		n.mixes[0].HandIn(address(0), []Entry{{Head: fork, Urgent: true}})
		n.crowdAt(0)
		n.wantReceipts(5*time.Second, []head.Head{fork})
		if time.Sleep(2 * time.Minute); n.mixes[0].Bytes() != 0 {
			t.Errorf("%d bytes are left", n.mixes[0].Bytes())
		}
	})
}
