package flow

import (
	"container/list"
	"slices"
)

const (
	// Each receipt pays for this much of a repeated offer that proves useless. Liars on two hops drop about a tenth.
	repeatsPerReceipt = 0.25
	// freeOffers is how many of a head's offers may follow a known loss at once. A head that every road refuses must not circle.
	freeOffers = 3
	// savedRepeats bounds what a calm road saves up for a slow one.
	savedRepeats = 32
	// An offer is overdue after this many times the trip that three in four stay within.
	tripsOfPatience = 3
	tripsKept       = 64
)

// SourceOptions describes a Source. Times are in beats.
type SourceOptions struct {
	// Room bounds the heads that are out of the backlog and have no receipt.
	Room int
	// LeastPatience and MostPatience bound the wait before a head is offered again.
	LeastPatience, MostPatience int
	// Eager, for the urgent road, lets one head in each LeastPatience wait no longer than that, however slow trips are.
	Eager bool
}

// Source offers a relay's own heads until each has a receipt. It is the only sender of the relay's first Hop.
type Source[Head any] struct {
	// Wanted, if set, is asked before a head is offered again. One that is not is forgotten.
	Wanted func(Head) bool

	options     SourceOptions
	now         int
	sent, limit uint64
	offers      map[uint64]offer[Head]
	// Each flight is in one of these lists. waiting is in the order of the latest offers.
	waiting, lost list.List

	trips      []int
	repeats    float64
	repeatedAt int
}

// flight is a head without a receipt.
type flight[Head any] struct {
	head      Head
	offers    []uint64
	offeredAt int
	place     *list.Element
}

type offer[Head any] struct {
	flight *flight[Head]
	at     int
	// paid is set if the offer was one of the repeats that receipts earn.
	paid bool
}

// offersKept bounds a head's open offers. Only a road that swallows everything gets that many.
const offersKept = 32

// NewSource returns a Source with no credit.
func NewSource[Head any](options SourceOptions) *Source[Head] {
	return &Source[Head]{options: options, offers: map[uint64]offer[Head]{}}
}

// Beat returns the heads to offer now. It calls backlog only for heads that it can send at once.
func (s *Source[Head]) Beat(backlog func() (Head, bool)) (heads []Head) {
	s.now++
	patience := s.patience()
	if s.now-s.repeatedAt >= s.options.LeastPatience {
		s.repeats = max(s.repeats, 1) // A relay whose few heads were all dropped earns nothing.
	}
	for s.sent < s.limit {
		f, paid := s.again(patience)
		if f == nil && s.Len() < s.options.Room {
			if head, ok := backlog(); ok {
				f = &flight[Head]{head: head}
			}
		}
		if f == nil {
			break
		}
		if len(f.offers) == offersKept {
			delete(s.offers, shift(&f.offers))
		}
		f.offers, f.offeredAt, f.place = append(f.offers, s.sent), s.now, s.waiting.PushBack(f)
		s.offers[s.sent] = offer[Head]{f, s.now, paid}
		s.sent++
		heads = append(heads, f.head)
	}
	s.repeats = min(s.repeats, savedRepeats)
	return heads
}

// Len is the number of heads that are out of the backlog and have no receipt.
func (s *Source[Head]) Len() int { return s.waiting.Len() + s.lost.Len() }

// again returns a head to offer once more, or nil. One that is known to be lost doubles no work, and is free.
func (s *Source[Head]) again(patience int) (f *flight[Head], paid bool) {
	if s.options.Eager && s.now-s.repeatedAt >= s.options.LeastPatience {
		patience = s.options.LeastPatience
	}
	for {
		next := s.lost.Front()
		if paid = next == nil; paid {
			next = s.waiting.Front()
		}
		if next == nil {
			return nil, false
		}
		if f = next.Value.(*flight[Head]); paid && (s.repeats < 1 || s.now-f.offeredAt < patience) {
			return nil, false
		}
		if s.Wanted != nil && !s.Wanted(f.head) {
			s.forget(f)
			continue
		}
		if s.unlist(f); paid {
			s.repeats, s.repeatedAt = s.repeats-1, s.now
		}
		return f, paid
	}
}

// Offered returns the head of an offer that is open.
func (s *Source[Head]) Offered(number uint64) (head Head, open bool) {
	if o, open := s.offers[number]; open {
		return o.flight.head, true
	}
	return head, false
}

// patience goes by a quantile, which liars that delay their receipts cannot move.
func (s *Source[Head]) patience() int {
	if len(s.trips) == 0 || s.waiting.Len() == 0 {
		return s.options.LeastPatience
	}
	usual := slices.Sorted(slices.Values(s.trips))[len(s.trips)*3/4]
	return min(max(tripsOfPatience*usual, s.options.LeastPatience), s.options.MostPatience)
}

// Replied takes the first hop's frame. accept verifies a receipt, and is not asked about a head again once it has agreed.
func (s *Source[Head]) Replied(replies Replies, accept func(Head, []byte) bool) {
	s.limit = max(s.limit, replies.Limit)
	for _, result := range replies.Results {
		o, open := s.offers[result.Offer]
		if !open {
			continue
		}
		delete(s.offers, result.Offer)
		if f := o.flight; result.Receipt != nil && accept(f.head, result.Receipt) {
			s.end(o)
		} else if result.Offer == f.offers[len(f.offers)-1] && len(f.offers) < freeOffers {
			s.waiting.Remove(f.place)
			f.place = s.lost.PushBack(f)
		}
	}
}

func (s *Source[Head]) end(o offer[Head]) {
	s.forget(o.flight)
	// A repeat that brought the receipt was needed. Without its refund, the heads that were
	// swallowed in a burst would wait for other traffic.
	if s.repeats += repeatsPerReceipt; o.paid {
		s.repeats++
	}
	if s.trips = append(s.trips, s.now-o.at); len(s.trips) > tripsKept {
		shift(&s.trips)
	}
}

func (s *Source[Head]) unlist(f *flight[Head]) {
	s.waiting.Remove(f.place) // A list ignores another's element.
	s.lost.Remove(f.place)
}

func (s *Source[Head]) forget(f *flight[Head]) {
	s.unlist(f)
	for _, number := range f.offers {
		delete(s.offers, number)
	}
}
