package mix

import (
	"testing"

	"keelstone.example/treepollen/head"
)

// heldRing has 40 heads at relay 0 that have just had a crowd in a quiet network.
func heldRing(t *testing.T) (r *ring, heads []head.Head) {
	t.Helper()
	r = newRing(t, 20, 16, 4)
	view := r.views[0]
	view.MaxRound = 60 * StepsPerTick
	r.cores[0].SetView(view)
	for sender := 4; sender < 8; sender++ {
		r.visit(sender, 0, CrowdSize)
	}
	r.ticks(100)
	for size := range int64(40) {
		heads = append(heads, r.handIn(0, 0, size+1))
	}
	r.visit(0, 1, CrowdSize)
	return r, heads
}

func TestInAQuietNetworkHeadsLeaveSpreadOverARound(t *testing.T) {
	r, heads := heldRing(t)
	r.ticks(30)
	if left := len(r.left); left < 10 || left > 30 {
		t.Errorf("%d of 40 heads left in the first half of the round", left)
	}
	r.wantOut(t, 32, heads...)
}

func TestAHoldEndsEarlyWhenTrafficPicksUp(t *testing.T) {
	r, heads := heldRing(t)
	r.ticks(1)
	for relay := 1; relay < len(r.cores); relay++ {
		r.visit(relay, 0, CrowdSize)
	}
	r.wantOut(t, 2, heads...)
}

func TestLiarsCannotCutAHoldShort(t *testing.T) {
	r, _ := heldRing(t)
	for range 10 * StepsPerTick {
		for _, liar := range r.names[17:] {
			_ = r.cores[0].Receive(liar, true, Part{Crowd: true})
		}
		r.step()
	}
	if left := len(r.left); left > 15 {
		t.Errorf("%d of 40 heads left in a sixth of the round", left)
	}
}

func TestWithNoOtherCrowdToHideAmongNothingIsHeld(t *testing.T) {
	r := newRing(t, 20, 16, 4)
	r.cores[0].view.MaxRound = 60 * StepsPerTick
	r.ticks(100)
	h := r.handIn(0, 0, 1)
	r.visit(0, 1, CrowdSize)
	r.wantOut(t, 1, h)
}
