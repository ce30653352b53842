package flow

import (
	"container/list"
	"slices"
)

const (
	// Each receipt pays for this much of a repeated offer. Liars on two hops drop about a tenth.
	repeatsPerReceipt = 0.25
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
}

// Source offers a relay's own heads until each has a receipt. It is the only sender of the relay's first Hop.
type Source[Head, Receipt any] struct {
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
}

// offersKept bounds a head's open offers. Only a road that swallows everything gets that many.
const offersKept = 32

// NewSource returns a Source with no credit.
func NewSource[Head, Receipt any](options SourceOptions) *Source[Head, Receipt] {
	return &Source[Head, Receipt]{options: options, offers: map[uint64]offer[Head]{}}
}

// Beat returns the heads to offer now. It calls backlog only for heads that it can send at once.
func (s *Source[Head, Receipt]) Beat(backlog func() (Head, bool)) (heads []Head) {
	s.now++
	patience := s.patience()
	if s.now-s.repeatedAt >= s.options.LeastPatience {
		s.repeats = max(s.repeats, 1) // A relay whose few heads were all dropped earns nothing.
	}
	for s.sent < s.limit {
		f := s.again(patience)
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
		s.offers[s.sent] = offer[Head]{f, s.now}
		s.sent++
		heads = append(heads, f.head)
	}
	s.repeats = min(s.repeats, savedRepeats)
	return heads
}

// Len is the number of heads that are out of the backlog and have no receipt.
func (s *Source[Head, Receipt]) Len() int { return s.waiting.Len() + s.lost.Len() }

// again returns a head to offer once more, or nil. One that is known to be lost doubles no work, and is free.
func (s *Source[Head, Receipt]) again(patience int) *flight[Head] {
	if s.lost.Len() > 0 {
		return s.lost.Remove(s.lost.Front()).(*flight[Head])
	}
	oldest := s.waiting.Front()
	if oldest == nil || s.repeats < 1 || s.now-oldest.Value.(*flight[Head]).offeredAt < patience {
		return nil
	}
	s.repeats, s.repeatedAt = s.repeats-1, s.now
	return s.waiting.Remove(oldest).(*flight[Head])
}

// patience goes by a quantile, which liars that delay their receipts cannot move.
func (s *Source[Head, Receipt]) patience() int {
	if len(s.trips) == 0 || s.waiting.Len() == 0 {
		return s.options.LeastPatience
	}
	usual := slices.Sorted(slices.Values(s.trips))[len(s.trips)*3/4]
	return min(max(tripsOfPatience*usual, s.options.LeastPatience), s.options.MostPatience)
}

// Replied takes the first hop's frame. accept verifies a receipt, and is not asked about a head again once it has agreed.
func (s *Source[Head, Receipt]) Replied(replies Replies[Receipt], accept func(Head, *Receipt) bool) {
	s.limit = max(s.limit, replies.Limit)
	for _, result := range replies.Results {
		o, open := s.offers[result.Offer]
		if !open {
			continue
		}
		delete(s.offers, result.Offer)
		if f := o.flight; result.Receipt != nil && accept(f.head, result.Receipt) {
			s.end(f, s.now-o.at)
		} else if result.Offer == f.offers[len(f.offers)-1] {
			s.waiting.Remove(f.place)
			f.place = s.lost.PushBack(f)
		}
	}
}

func (s *Source[Head, Receipt]) end(f *flight[Head], trip int) {
	s.waiting.Remove(f.place) // A list ignores another's element.
	s.lost.Remove(f.place)
	for _, number := range f.offers {
		delete(s.offers, number)
	}
	s.repeats += repeatsPerReceipt
	if s.trips = append(s.trips, trip); len(s.trips) > tripsKept {
		shift(&s.trips)
	}
}
