package flow

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

func TestLiarsWinNoMoreTurnsThanTheBusiestRelay(t *testing.T) {
	for _, relays := range []int{20, 60, 128} {
		h := newCarrier(8)
		for rank := range relays {
			need := uint32(10_000 / (rank + 1))
			if rank%20 == 19 {
				need = math.MaxUint32
			}
			h.OpenFrom(fmt.Sprint(rank))
			h.Needs(fmt.Sprint(rank), need)
		}
		busiest, quiet, liar := h.stride(h.senderOf["0"]), h.stride(h.senderOf[fmt.Sprint(relays-2)]), h.stride(h.senderOf["19"])
		if busiest > liar || quiet < 4*busiest {
			t.Errorf("of %d relays, the strides are %d, %d and a liar's %d, by %+v", relays, busiest, quiet, liar, h.scale)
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

// On a starved machine trips are long however few heads are out, so a smaller window would only leave the road idle.
func TestSlowTripsKeepHeadsBackOnlyWhereHeadsQueue(t *testing.T) {
	const perBeat = 10
	for _, isClear := range []bool{false, true} {
		s := NewSource[int](SourceOptions{Room: math.MaxInt, LeastPatience: span, MostPatience: 20 * span})
		s.Replied(Replies{Limit: math.MaxUint64}, nil)
		due, queued, offers := map[int][]Result{}, 0, uint64(0)
		for now := range 60 * span {
			queued += perBeat
			s.Clear = isClear
			for range s.Beat(func() (int, bool) { queued--; return 0, queued >= 0 }) {
				back := now + span/2 + int(offers*7%(10*span))
				due[back] = append(due[back], Result{Offer: offers, Receipt: []byte{1}})
				offers++
			}
			queued = max(queued, 0)
			s.Replied(Replies{Results: due[now]}, func(int, []byte) bool { return true })
		}
		if isClear != (queued == 0) {
			t.Errorf("clear %v: %d heads are kept back", isClear, queued)
		}
	}
}

func TestAHopHasQueuesOnlyForAWhileAfterAHeadHasWaited(t *testing.T) {
	h := newCarrier(8)
	carry(t, h, "a", 1)
	for beat := range 2 * queueLife {
		if beat == span {
			h.Replied("next", Replies{Limit: 1})
		}
		if h.Beat(); beat < span && h.HasQueues() || beat == 2*span && !h.HasQueues() {
			t.Fatalf("at beat %d: %v", beat, h.HasQueues())
		}
	}
	if h.HasQueues() {
		t.Error("it has queues for good")
	}
}

func TestADoubtedOfferIsRepeatedAndItsLateReceiptCounts(t *testing.T) {
	s, backlog := sourceOf(1)
	s.Beat(backlog)
	s.Replied(Replies{Results: []Result{{Interim: true}}}, nil)
	again := s.Beat(backlog)
	if s.Replied(Replies{Results: []Result{{Receipt: []byte{1}}}}, func(int, []byte) bool { return true }); len(again) != 1 || s.Len() != 0 {
		t.Errorf("offered %v, and %d heads are left", again, s.Len())
	}
}
