package flow

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

func TestLiarsWinAboutTheBusiestRelaysTurnsAndCauseNoShortage(t *testing.T) {
	for _, relays := range []int{20, 60, 128} {
		h := newCarrier(8)
		for rank := range relays {
			need := Need{Backlog: uint32(10_000 / (rank + 1))}
			if rank%20 == 19 {
				need = Need{math.MaxUint32, math.MaxUint32}
			}
			h.OpenFrom(fmt.Sprint(rank))
			h.Needs(fmt.Sprint(rank), need)
		}
		busiest, quiet, liar := h.stride(h.senderOf["0"]), h.stride(h.senderOf[fmt.Sprint(relays-2)]), h.stride(h.senderOf["19"])
		if 2*busiest > 3*liar || quiet < 6*busiest || h.Yardstick().Drain != 0 {
			t.Errorf("of %d relays, the strides are %d, %d and a liar's %d, by %+v", relays, busiest, quiet, liar, h.Yardstick())
		}
	}
}

func TestAHeadThatIsDrawnAgainKeepsItsPlace(t *testing.T) {
	h := newCarrier(1000)
	h.senderOf["a"].limit = 100
	carry(t, h, "a", 1)
	h.Beat()
	h.Beat()
	h.Beat()
	h.Beat()
	carry(t, h, "a", 2, 3)
	for range 2 {
		h.Beat()
	}
	h.Replied("next", Replies{Limit: 1})
	carry(t, h, "a", 4)
	if up, _, _ := h.Beat(); len(up) != 1 || !slices.Equal(up[0].Heads, []int{1}) {
		t.Errorf("sent %v", up)
	}
}
