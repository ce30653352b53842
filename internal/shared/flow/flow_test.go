package flow

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"testing"
)

func alwaysFits(string, Way, int) bool { return true }

// newCarrier has the senders a and b with their first credit, and a next hop with none. A head is its own size.
func newCarrier(share int) *Hop[int] {
	h := NewHop(Options[int]{
		Share: share, Bytes: 100 << 10, Size: func(h int) int { return h }, Fits: alwaysFits,
		Route: func(int, int) string { return "next" }, Order: cmp.Compare[int],
	})
	h.OpenFrom("a")
	h.OpenFrom("b")
	h.OpenTo("next")
	h.Beat()
	return h
}

func carry(t *testing.T, h *Hop[int], from string, heads ...int) {
	t.Helper()
	if err := h.Offered(from, heads); err != nil {
		t.Fatal(err)
	}
	for job := h.Take(); job != nil; job = h.Take() {
		h.Forward(job)
	}
}

func TestHeadsWithoutCreditAreRefused(t *testing.T) {
	h := newCarrier(8)
	for from, heads := range map[string][]int{"a": make([]int, leastWindow+1), "stranger": {1}} {
		if err := h.Offered(from, heads); !errors.Is(err, ErrNoCredit) || h.Take() != nil {
			t.Errorf("from %s: %v", from, err)
		}
	}
}

func TestAFrameIsSortedAndEachResultFindsItsSenderOnce(t *testing.T) {
	h := newCarrier(8)
	carry(t, h, "a", 9)
	carry(t, h, "b", 3)
	h.Replied("next", Replies{Limit: 2})
	if up, _, _ := h.Beat(); len(up) != 1 || !slices.Equal(up[0].Heads, []int{3, 9}) {
		t.Fatalf("sent %v", up)
	}
	h.Replied("next", Replies{Results: []Result{{Offer: 1, Receipt: []byte{9}}, {Offer: 1, Receipt: []byte{8}}, {Offer: 7, Receipt: []byte{7}}}})
	if _, down, _ := h.Beat(); len(down) != 1 || down[0].To != "a" || len(down[0].Results) != 1 || down[0].Results[0].Receipt[0] != 9 {
		t.Errorf("answered %v", down)
	}
}

func TestTheHeadsOfAClosedStreamGoNoFurther(t *testing.T) {
	h := newCarrier(8)
	carry(t, h, "a", 1)
	if err := h.Offered("b", []int{2}); err != nil {
		t.Fatal(err)
	}
	beingVerified := h.Take()
	h.CloseFrom("a")
	h.OpenFrom("b")
	h.Forward(beingVerified)
	h.Replied("next", Replies{Limit: 2})
	if up, _, _ := h.Beat(); up != nil {
		t.Errorf("sent %v", up)
	}
}

func TestNoPeerTiesUpMoreThanItsShare(t *testing.T) {
	const share = 4
	h, offered, limit := newCarrier(share), uint64(0), uint64(leastWindow)
	h.Replied("next", Replies{Limit: math.MaxUint64}) // It never answers.
	for range 100 {
		if limit-offered > share {
			t.Fatalf("credit for %d heads", limit-offered)
		}
		carry(t, h, "a", make([]int, limit-offered)...)
		_, down, _ := h.Beat()
		offered, limit = limit, down[0].Limit
	}
	if kept := len(h.linkTo["next"].unanswered); kept != sharesRemembered*share {
		t.Errorf("%d of %d offers are remembered", kept, offered)
	}
}

func sourceOf(heads int) (*Source[int], func() (int, bool)) {
	s := NewSource[int](SourceOptions{Room: 100, LeastPatience: 10, MostPatience: 10})
	s.Replied(Replies{Limit: math.MaxUint64}, nil)
	return s, func() (int, bool) { heads--; return heads, heads >= 0 }
}

func TestALateReceiptCountsOnce(t *testing.T) {
	s, backlog := sourceOf(1)
	offers, accepted := 0, 0
	for range 100 {
		offers += len(s.Beat(backlog))
	}
	s.Replied(Replies{Results: []Result{{Offer: 0, Receipt: []byte{0}}, {Offer: 5, Receipt: []byte{0}}}}, func(int, []byte) bool { accepted++; return true })
	if offers != 8 || accepted != 1 || s.Len() != 0 || len(s.offers) != 0 {
		t.Errorf("%d offers, %d receipts, %d heads and %d offers left", offers, accepted, s.Len(), len(s.offers))
	}
}

func TestAFalseReceiptSendsItsHeadAgainAtOnce(t *testing.T) {
	s, backlog := sourceOf(1)
	s.Beat(backlog)
	s.Replied(Replies{Results: []Result{{Offer: 0, Receipt: []byte{1}}}}, func(int, []byte) bool { return false })
	if again := s.Beat(backlog); len(again) != 1 {
		t.Errorf("offered %v", again)
	}
}

func TestARoadThatSwallowsEverythingGetsFewOffers(t *testing.T) {
	s, backlog := sourceOf(1000)
	offers := 0
	for range 100 {
		offers += len(s.Beat(backlog))
	}
	if s.Len() != 100 || offers > 110 {
		t.Errorf("%d offers of %d heads", offers, s.Len())
	}
}

func TestAHeadThatIsAtItsHomeWaitsForItsReceipt(t *testing.T) {
	s, backlog := sourceOf(1)
	s.options.MostPatience = 200
	s.Beat(backlog)
	for _, interim := range []bool{true, false} {
		s.Replied(Replies{Results: []Result{{Receipt: []byte{1}, Interim: interim}}}, func(int, []byte) bool { return true })
		for range 99 {
			if again := s.Beat(backlog); len(again) > 0 || (s.Len() == 1) != interim {
				t.Fatalf("interim %v: offered %v, and %d heads are left", interim, again, s.Len())
			}
		}
	}
}

func TestABurstStaysInTheBacklogHoweverMuchCreditTheFirstHopGives(t *testing.T) {
	const perBeat = 2
	s, backlog := sourceOf(100_000)
	s.options = SourceOptions{Room: math.MaxInt, LeastPatience: 1000, MostPatience: 1000}
	var answered uint64
	for now := range 60 * span {
		due := perBeat
		s.Beat(func() (int, bool) {
			if due--; due < 0 && now < 50*span {
				return 0, false
			}
			return backlog()
		})
		for range perBeat {
			s.Replied(Replies{Results: []Result{{Offer: answered, Receipt: []byte{0}}}}, func(int, []byte) bool { return true })
			answered++
		}
	}
	if s.Len() < leastOut || s.Len() > leastOut+spansOut*span*perBeat {
		t.Errorf("%d heads are on the road", s.Len())
	}
}

func TestTheSlowTripsOfAFullRoadAreForgotten(t *testing.T) {
	const least, most, slowTrip = 12, 240, 100
	s := NewSource[int](SourceOptions{Room: 1000, LeastPatience: least, MostPatience: most})
	s.Replied(Replies{Limit: 1000}, nil)
	left := tripsKept + 1
	backlog := func() (int, bool) { left--; return left, left >= 0 }
	offered := len(s.Beat(backlog))
	s.options.LeastPatience = most // Nothing is repeated during the slow trip.
	for range slowTrip {
		s.Beat(backlog)
	}
	s.options.LeastPatience = least
	for number := range uint64(offered - 1) {
		s.Replied(Replies{Results: []Result{{Offer: number, Receipt: []byte{1}}}}, func(int, []byte) bool { return true })
	}
	if !s.Congested() {
		t.Fatal("the slow trips do not count")
	}
	// The last head is swallowed three more times.
	for beats, repeats := 0, 0; repeats < 3; beats++ {
		if repeats += min(len(s.Beat(backlog)), 1); beats > most+4*least {
			t.Fatalf("only %d repeats after %d beats", repeats, beats)
		}
	}
}

func TestTwoSlowTripsMakeAQuietRelayNoMorePatient(t *testing.T) {
	for slow, want := range []bool{false, false, false, true} {
		s := NewSource[int](SourceOptions{Room: 1, LeastPatience: 12, MostPatience: 240})
		s.Replied(Replies{Limit: 1}, nil)
		s.Beat(func() (int, bool) { return 0, true })
		s.trips = append(slices.Repeat([]trip{{beats: 60}}, slow), trip{beats: 6})
		if s.Congested() != want {
			t.Errorf("after %d slow trips, patience is %d beats", slow, s.patience())
		}
	}
}

func TestOnlyASenderWithLargeFramesEarnsALargeAdvance(t *testing.T) {
	const advance, most, rounds = 8, 200, 100
	h := NewHop(Options[int]{
		Share: 1000, Bytes: 1 << 20, Advance: advance, MostAdvance: most,
		Size: func(int) int { return 1 }, Fits: func(string, Way, int) bool { return true },
	})
	wants, credit, sent := map[string]int{"quiet": 1, "busy": most}, map[string]int{}, map[string]int{}
	for name := range wants {
		h.OpenFrom(name)
	}
	for range rounds {
		for range 3 * span {
			_, down, _ := h.Beat()
			for _, replies := range down {
				credit[replies.To] = int(replies.Limit) - sent[replies.To]
			}
		}
		for name, heads := range wants {
			heads = min(heads, credit[name])
			if err := h.Offered(name, make([]int, heads)); err != nil {
				t.Fatal(err)
			}
			sent[name] += heads
		}
		for job := h.Take(); job != nil; job = h.Take() {
			job.Answer([]byte{1})
		}
	}
	if credit["quiet"] > 2*advance || credit["busy"] < most {
		t.Errorf("the credit is %v", credit)
	}
}
