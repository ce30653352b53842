package flow

import (
	"cmp"
	"container/list"
	"slices"
)

const (
	// Each receipt pays for this much of a repeated offer that proves useless. Liars drop about a twentieth.
	repeatsPerReceipt = 0.25
	// freeOffers is how many of a head's offers may follow a known loss at once. A head that every road refuses must not circle.
	freeOffers = 3
	// savedRepeats is what a calm road saves up for a slow one. Of the rest, each beat with credit to spare leaves
	// the part keptRepeats, so that a round's receipts still pay for the heads that were dropped in it.
	savedRepeats, keptRepeats = 32, 0.99
	// Patience grows this many times as fast as the trip that three offers in four stay within.
	tripsOfPatience = 3
	tripsKept       = 64
	// A quiet relay has few trips, and one or two slow ones say nothing of the road.
	fewestTrips   = 3
	smallestBurst = 8
	// While no receipt comes at all, the time between repeats doubles, but no more often than this.
	mostDoublings = 3
	// So does the time between one head's offers after quickOffers, whatever the other heads earn.
	quickOffers = 7
)

// SourceOptions describes a Source. Times are in beats.
type SourceOptions struct {
	// Room bounds the heads that are out of the backlog and have no receipt.
	Room int
	// LeastPatience and MostPatience bound the wait before a head is offered again.
	// The least serves for trips of up to three quarters of it.
	LeastPatience, MostPatience int
	// Eager, for the urgent road, lets one head in each LeastPatience wait no longer than that, however slow trips are.
	Eager bool
}

// Source offers a relay's own heads until each has a receipt. It is the only sender of the relay's first Hop.
type Source[Head any] struct {
	// Wanted, if set, is asked before a head is offered again. One that is not is forgotten.
	Wanted func(Head) bool
	// Group, if set, names a head's log. Groups take turns with the heads that roads keep refusing.
	Group func(Head) any
	// Clear is set while heads do not queue at the relay.
	Clear bool

	options     SourceOptions
	now         int
	sent, limit uint64
	offers      map[uint64]offer[Head]
	// Each flight is in one of these lists. waiting is in the order of the latest offers,
	// and atHome has those with an interim result.
	waiting, atHome, lost list.List
	// refused has each group's flights that were lost too often to be free, and turns those lists, the next first.
	refused map[any]*list.List
	turns   []*list.List
	flights int

	window     window
	trips      []trip
	repeats    float64
	repeatedAt int
	// inVain counts the repeats that were given for nothing since the latest receipt.
	inVain int
	// answered is when the newest offer with a result was made. heardAt is the time of the latest
	// result, and resumedAt of the first after a stall. Time before that counts for no trip.
	answered, heardAt, resumedAt int
	// oldestHeardAt is the time of the latest result for an offer about as old as any that waits.
	answers, oldestHeardAt int
}

// flight is a head without a receipt.
type flight[Head any] struct {
	head                 Head
	offers               []uint64
	since, answersBefore int
	in                   *list.List
	place                *list.Element
	// due is the earliest time for a repeat that is not free.
	due int
}

type offer[Head any] struct {
	flight *flight[Head]
	at     int
	// paid is set if the offer was one of the repeats that receipts earn.
	paid bool
	// reassured is set once it has had an interim result.
	reassured bool
}

// trip is how long an offer took, and when it ended.
type trip struct{ beats, endedAt int }

// offersKept bounds a head's open offers. Only a road that swallows everything gets that many.
const offersKept = 32

// NewSource returns a Source with no credit.
func NewSource[Head any](options SourceOptions) *Source[Head] {
	return &Source[Head]{options: options, offers: map[uint64]offer[Head]{}, refused: map[any]*list.List{}, repeats: freeOffers + 1}
}

// Beat returns the heads to offer now. It calls backlog only for heads that it can send at once.
func (s *Source[Head]) Beat(backlog func() (Head, bool)) (heads []Head) {
	s.now++
	s.window.beat(s.now)
	// The last heads of a backlog bring too few trips to displace the slow ones of the full road.
	for len(s.trips) > 0 && s.now-s.trips[0].endedAt > s.options.MostPatience {
		shift(&s.trips)
	}
	patience := s.patience()
	var early []*flight[Head]
	for s.sent < s.limit {
		f, paid := s.again(patience)
		if f == nil && s.Len() < s.options.Room && s.window.admits(s.waiting.Len(), s.Clear) {
			if head, ok := backlog(); ok {
				f = &flight[Head]{head: head}
				s.flights, s.window.unspent = s.flights+1, 0
			}
		}
		if f == nil {
			break
		}
		s.move(f, &s.waiting)
		heads = append(heads, s.offer(f, paid))
		if paid && len(f.offers) <= 4 && patience < 2*s.options.LeastPatience {
			early = append(early, f)
		}
	}
	// On a calm road a head's second and third tries take two ways, so that liars seldom stop it again.
	for _, f := range early {
		if s.repeats >= 1 && s.sent < s.limit {
			s.repeats--
			heads = append(heads, s.offer(f, true))
		}
	}
	saved := float64(savedRepeats)
	if s.sent < s.limit {
		saved = max(saved, s.repeats*keptRepeats)
	}
	s.repeats = min(s.repeats, saved)
	return heads
}

func (s *Source[Head]) offer(f *flight[Head], paid bool) Head {
	if len(f.offers) == offersKept {
		delete(s.offers, shift(&f.offers))
	}
	f.offers, s.offers[s.sent] = append(f.offers, s.sent), offer[Head]{flight: f, at: s.now, paid: paid}
	if doublings := len(f.offers) - quickOffers; doublings > 0 {
		f.due = s.now + s.options.LeastPatience<<min(doublings, mostDoublings)
	}
	s.sent++
	return f.head
}

// pause is the time between repeats that no receipt has paid for: a relay whose few heads were
// all dropped earns nothing. Each shows a head's relay to one more carrier.
func (s *Source[Head]) pause() int {
	return s.options.LeastPatience << min(max(s.inVain-freeOffers, 0), mostDoublings)
}

// Len is the number of heads that are out of the backlog and have no receipt.
func (s *Source[Head]) Len() int { return s.flights }

// again returns a head to offer once more, or nil. One that is known to be lost doubles no work, and is free.
func (s *Source[Head]) again(patience int) (f *flight[Head], paid bool) {
	if s.options.Eager && s.now-s.repeatedAt >= s.options.LeastPatience {
		patience = s.options.LeastPatience
	}
	for {
		next := s.lost.Front()
		if paid = next == nil; paid {
			next = cmp.Or(s.overdue(&s.atHome, s.options.MostPatience/2), s.overdue(&s.waiting, patience))
		}
		if next == nil {
			next = s.nextRefused(patience)
		}
		if next == nil || paid && !s.hasEarned(next.Value.(*flight[Head])) && s.now-s.repeatedAt < s.pause() {
			return nil, false
		}
		if f = next.Value.(*flight[Head]); s.Wanted != nil && !s.Wanted(f.head) {
			s.forget(f)
			continue
		}
		if paid && s.now < f.due {
			s.move(f, f.in)
			continue
		}
		if len(s.turns) > 0 && f.in == s.turns[0] {
			s.endTurn()
		}
		if paid {
			if !s.hasEarned(f) {
				s.inVain++
			}
			s.repeats, s.repeatedAt = max(s.repeats-1, 0), s.now
		}
		return f, paid
	}
}

func (s *Source[Head]) nextRefused(patience int) *list.Element {
	for range s.turns {
		if next := s.overdue(s.turns[0], patience); next != nil {
			return next
		}
		s.endTurn()
	}
	return nil
}

func (s *Source[Head]) endTurn() { s.turns = append(s.turns[1:], s.turns[0]) }

// Resume says that the road has opened again. The heads that it refused are offered at once.
func (s *Source[Head]) Resume() {
	for _, flights := range s.turns {
		for flights.Len() > 0 {
			s.move(flights.Front().Value.(*flight[Head]), &s.lost)
		}
	}
	s.inVain = 0
}

// hasEarned is false until another offer has overtaken f. A road that has stalled has lost nothing.
func (s *Source[Head]) hasEarned(f *flight[Head]) bool {
	return s.repeats >= 1 && s.answered >= f.since
}

func (s *Source[Head]) overdue(flights *list.List, patience int) *list.Element {
	if first := flights.Front(); first != nil && s.now-max(first.Value.(*flight[Head]).since, s.resumedAt) >= patience {
		return first
	}
	return nil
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
	if len(s.trips) < fewestTrips || s.waiting.Len() == 0 {
		return s.options.LeastPatience
	}
	lengths := make([]int, 0, tripsKept)
	for _, t := range s.trips {
		lengths = append(lengths, t.beats)
	}
	slices.Sort(lengths)
	usual := max(lengths[min(len(lengths)*3/4, len(lengths)-fewestTrips)], s.burstsAge())
	queued := max(usual-s.options.LeastPatience*3/4, 0)
	return min(s.options.LeastPatience+tripsOfPatience*queued, s.options.MostPatience)
}

// burstsAge is the age of the oldest offers, if their results are still coming and too many are out for liars to hold.
// The trips that have ended are the quick ones, and would have the rest taken for dropped.
func (s *Source[Head]) burstsAge() int {
	place := s.waiting.Front()
	oldest := place.Value.(*flight[Head])
	if s.now-s.oldestHeardAt > s.options.LeastPatience || s.oldestHeardAt <= oldest.since {
		return 0
	}
	for range max((s.answers-oldest.answersBefore)/2, smallestBurst) {
		if place = place.Next(); place == nil {
			return 0
		}
	}
	return s.now - max(place.Value.(*flight[Head]).since, s.resumedAt)
}

// Congested reports whether recent heads have queued on the road.
func (s *Source[Head]) Congested() bool { return s.patience() > s.options.LeastPatience }

// Replied takes the first hop's frame. accept verifies a result, and is not asked about a head again once it has agreed to a final one.
func (s *Source[Head]) Replied(replies Replies, accept func(Head, []byte) bool) {
	s.limit = max(s.limit, replies.Limit)
	for _, result := range replies.Results {
		o, open := s.offers[result.Offer]
		if !open {
			continue
		}
		if result.Interim {
			if f := o.flight; result.Receipt == nil {
				if result.Offer == f.offers[len(f.offers)-1] && f.in == &s.waiting {
					s.move(f, s.listForLost(f))
				}
			} else if !o.reassured && accept(o.flight.head, result.Receipt) {
				s.offers[result.Offer] = s.reassure(o)
			}
			continue
		}
		delete(s.offers, result.Offer)
		if f := o.flight; result.Receipt != nil && accept(f.head, result.Receipt) {
			s.end(o)
		} else if result.Offer == f.offers[len(f.offers)-1] {
			s.move(f, s.listForLost(f))
		} else if o.reassured {
			s.move(f, &s.waiting)
		}
	}
}

func (s *Source[Head]) listForLost(f *flight[Head]) *list.List {
	if len(f.offers) < freeOffers {
		return &s.lost
	}
	var group any
	if s.Group != nil {
		group = s.Group(f.head)
	}
	if s.refused[group] == nil {
		s.refused[group] = list.New()
		s.turns = append(s.turns, s.refused[group])
	}
	return s.refused[group]
}

// reassure lets a head wait for its log. Another road would be no faster, and a log that is
// slow on purpose could have its tag shown to more carriers.
func (s *Source[Head]) reassure(o offer[Head]) offer[Head] {
	s.noteTrip(o)
	s.move(o.flight, &s.atHome)
	o.reassured = true
	return o
}

func (s *Source[Head]) end(o offer[Head]) {
	s.forget(o.flight)
	// A repeat that brought the receipt was needed. Without its refund, the heads that were
	// swallowed in a burst would wait for other traffic.
	if s.repeats += repeatsPerReceipt; o.paid {
		s.repeats++
	}
	if s.inVain = 0; !o.reassured {
		s.noteTrip(o)
	}
}

func (s *Source[Head]) noteTrip(o offer[Head]) {
	if s.now-max(o.at, s.heardAt) > s.options.MostPatience/2 {
		s.resumedAt = s.now
	}
	s.window.noteAnswer()
	if s.answers++; s.waiting.Len() > 0 && o.at < s.waiting.Front().Value.(*flight[Head]).since+s.options.LeastPatience {
		s.oldestHeardAt = s.now
	}
	s.answered, s.heardAt = max(s.answered, o.at), s.now
	if s.trips = append(s.trips, trip{s.now - max(o.at, s.resumedAt), s.now}); len(s.trips) > tripsKept {
		shift(&s.trips)
	}
}

// move begins a flight's wait in a list.
func (s *Source[Head]) move(f *flight[Head], to *list.List) {
	if f.in != nil {
		f.in.Remove(f.place)
	}
	f.in, f.place, f.since, f.answersBefore = to, to.PushBack(f), s.now, s.answers
}

func (s *Source[Head]) forget(f *flight[Head]) {
	f.in.Remove(f.place)
	s.flights--
	for _, number := range f.offers {
		delete(s.offers, number)
	}
}
