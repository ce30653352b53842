package flow

import (
	"math"
	"slices"
	"testing"
)

func limitOf(down []Replies, name string) (limit uint64) {
	for _, replies := range down {
		if replies.To == name {
			limit = replies.Limit
		}
	}
	return limit
}

func TestReopeningAStreamGainsNoShare(t *testing.T) {
	h, inHand := newCarrier(4), 0
	for range 100 {
		h.CloseFrom("a")
		h.Beat()
		h.OpenFrom("a")
		_, down, _ := h.Beat()
		if h.Offered("a", make([]int, limitOf(down, "a"))) == nil && h.Take() != nil {
			inHand++
		}
	}
	if inHand != leastWindow {
		t.Errorf("the node holds %d heads of one peer", inHand)
	}
}

func TestASlowHeadIsRememberedWhileManyPassIt(t *testing.T) {
	h := newCarrier(1)
	h.Replied("next", Replies{Limit: math.MaxUint64})
	carry(t, h, "b", 0)
	h.Beat()
	for i := range uint64(100) {
		carry(t, h, "a", 1)
		h.Beat()
		h.Replied("next", Replies{Results: []Result{{Offer: i + 1, Receipt: []byte{1}}}})
	}
	h.Beat()
	h.Replied("next", Replies{Results: []Result{{Offer: 0, Receipt: []byte{0}}}})
	if _, down, _ := h.Beat(); len(down) != 1 || down[0].To != "b" || down[0].Results[0].Receipt == nil {
		t.Errorf("answered %v", down)
	}
}

func TestAHeadThatEveryRoadRefusesGetsFewOffers(t *testing.T) {
	s, backlog := sourceOf(50)
	var offers uint64
	for range 100 {
		for range s.Beat(backlog) {
			s.Replied(Replies{Results: []Result{{Offer: offers}}}, nil)
			offers++
		}
	}
	if offers > 200 {
		t.Errorf("%d offers of 50 heads", offers)
	}
}

func TestSwallowedHeadsComeOutSoonWithNoOtherTraffic(t *testing.T) {
	s, backlog := sourceOf(100)
	offers, beats := uint64(len(s.Beat(backlog))), 0
	for ; s.Len() > 0; beats++ {
		for range s.Beat(backlog) {
			s.Replied(Replies{Results: []Result{{Offer: offers, Receipt: []byte{0}}}}, func(int, []byte) bool { return true })
			offers++
		}
	}
	if beats > 40 {
		t.Errorf("100 heads took %d beats", beats)
	}
}

func TestABurstDrainsBesideLiarsThatDrop(t *testing.T) {
	w := newWorld(t, 1, 60, 12, 1, drops)
	w.run(1, 100_000*second)
	w.mustDrain(minute)
	t.Logf("%d beats", w.now)
}

func TestCreditSaysNothingOfAnotherSendersHeads(t *testing.T) {
	seenByA := func(bSends bool) (limits []uint64) {
		h, offered := newCarrier(1000), uint64(0)
		h.Replied("next", Replies{Limit: math.MaxUint64})
		for range 30 {
			if limit := h.senderOf["b"].limit; bSends {
				carry(t, h, "b", make([]int, limit-offered)...)
				offered = limit
			}
			_, down, _ := h.Beat()
			limits = append(limits, limitOf(down, "a"))
		}
		return limits
	}
	if beside, alone := seenByA(true), seenByA(false); !slices.Equal(beside, alone) {
		t.Errorf("a's credit is %v, and %v alone", beside, alone)
	}
}

func TestTheOrderOfResultsSaysNothingOfTheirWays(t *testing.T) {
	h := newCarrier(8)
	h.Replied("next", Replies{Limit: 2})
	for head := range 2 {
		carry(t, h, "a", head)
		h.Beat()
	}
	h.Replied("next", Replies{Results: []Result{{Offer: 1}, {Offer: 0}}})
	if _, down, _ := h.Beat(); down[0].Results[0].Offer != 0 {
		t.Errorf("answered %v", down)
	}
}

func TestASenderThatTakesNoResultsGetsNoCredit(t *testing.T) {
	h := newCarrier(8)
	h.options.Fits = func(_ string, _ Way, bytes int) bool { return bytes == 0 }
	if err := h.Offered("a", []int{1}); err != nil {
		t.Fatal(err)
	}
	h.Take().Answer([]byte{1})
	if _, down, busy := h.Beat(); limitOf(down, "a") != 1 || !busy {
		t.Errorf("answered %v, and busy is %v", down, busy)
	}
	h.options.Fits = alwaysFits
	if _, down, busy := h.Beat(); limitOf(down, "a") < 2 || len(down[0].Results) != 1 || busy {
		t.Errorf("answered %v, and busy is %v", down, busy)
	}
}

func TestLargeReceiptsLeaveRoomForUsualOnes(t *testing.T) {
	h := newCarrier(8)
	h.Replied("next", Replies{Limit: math.MaxUint64})
	var results []Result
	for offer, size := range []int{50 << 10, 50 << 10, 50 << 10, 1000} {
		carry(t, h, "a", 1)
		h.Beat()
		results = append(results, Result{Offer: uint64(offer), Receipt: make([]byte, size)})
	}
	h.Replied("next", Replies{Results: results})
	_, down, _ := h.Beat()
	for i, want := range []int{50 << 10, 0, 0, 1000} {
		if got := len(down[0].Results[i].Receipt); got != want {
			t.Errorf("result %d has %d bytes, want %d", i, got, want)
		}
	}
	carry(t, h, "a", 51<<10)
	if up, down, _ := h.Beat(); up != nil || len(down[0].Results) != 1 || h.heldFor["a"].bytes != 0 {
		t.Errorf("a head with no room: sent %v, answered %v, and holds %v", up, down, h.heldFor["a"])
	}
}

func TestAHeadThatIsNoLongerWantedIsForgotten(t *testing.T) {
	s, backlog := sourceOf(100)
	s.Wanted = func(h int) bool { return h == 0 }
	for range 20 {
		s.Beat(backlog)
	}
	if s.Len() != 1 || len(s.offers) != 3 { // Its second try takes two ways.
		t.Errorf("%d heads and %d offers are left", s.Len(), len(s.offers))
	}
}

func TestASlowUrgentRoadGetsFewRepeatsButSoon(t *testing.T) {
	const trip, beats = 50, 1000
	s, backlog := sourceOf(10_000)
	s.options.MostPatience, s.options.Eager = 200, true
	var offeredBy []uint64
	answered, repeats, seen := uint64(0), 0, map[int]bool{}
	for now := range 2*trip + beats {
		for _, h := range s.Beat(backlog) {
			if seen[h] && now >= 2*trip {
				repeats++
			}
			seen[h] = true
		}
		for offeredBy = append(offeredBy, s.sent); now >= trip && answered < offeredBy[now-trip]; answered++ {
			s.Replied(Replies{Results: []Result{{Offer: answered, Receipt: []byte{0}}}}, func(int, []byte) bool { return true })
		}
	}
	if most := beats / s.options.LeastPatience; repeats > most || repeats < most*3/4 { // For a fifth of each trip no head is old enough.
		t.Errorf("%d repeats", repeats)
	}
}

func TestALightSendersHeadPassesAFlood(t *testing.T) {
	h := newCarrier(1000)
	h.senderOf["a"].limit = 100
	carry(t, h, "a", make([]int, 100)...)
	h.Beat()
	carry(t, h, "b", 7)
	h.Replied("next", Replies{Limit: 2})
	if up, _, _ := h.Beat(); len(up) != 1 || !slices.Equal(up[0].Heads, []int{0, 7}) {
		t.Errorf("sent %v", up)
	}
}
