package flow

import (
	"cmp"
	"math"
	"slices"
)

const (
	// horizon is how many beats of work a hop lets in. Credit takes two or three to come back,
	// and what is left over lets a sender speed up.
	horizon = 5
	// recent is the weight of the latest beat in a pace. Times horizon it must stay under one, or else
	// heads that leave in a bunch earn credit for a larger bunch, and queues grow without end.
	recent = 0.12
	// leastWindow lets a link start. On a slow road every sender has that many heads in line, so it must be small.
	leastWindow = 1
	// Some of a relay's own heads always wait, for a liar or a new connection. So only manyQueued show a full road.
	manyQueued = 64
	// A head or receipt of more than usualBytes has only half of its sender's room. So a liar
	// cannot push out the others that an honest peer carries.
	usualBytes = 8 << 10
)

// holding is what a hop holds for one peer. It outlives the peer's streams, so a new one gains nothing.
type holding struct {
	heads, bytes, room int
	latest             *sender
}

func (h *holding) take(bytes int) bool {
	room := h.room
	if bytes > usualBytes {
		room /= 2
	}
	if h.bytes+bytes > room {
		return false
	}
	h.bytes += bytes
	return true
}

// sender is the receiving end of one stream.
type sender struct {
	name           string
	held           *holding
	closed         bool
	offered, limit uint64
	// left counts its heads that have left the hop in this beat, and pace is the recent mean of that.
	left    int
	pace    float64
	results []Result
	// unsent is the size of their receipts.
	unsent int
	// advance is credit beyond its pace, up to mostAdvance, so that a round's heads pass a calm road at once.
	advance, mostAdvance int
	need                 uint32
	isSource             bool
	// queued is by how many a source's heads that had to queue have lately outnumbered the others.
	queued int
	agenda *agenda
	// pacedAt is the beat that left is about, and listed is set while it is on the agenda.
	pacedAt int
	listed  bool
}

// agenda has the senders that a hop may owe something, so that idle ones cost nothing.
type agenda struct {
	// queuedAt is when a head last left that had had to queue.
	beats, queuedAt int
	senders         []*sender
}

func (s *sender) list() {
	if !s.listed {
		s.listed, s.agenda.senders = true, append(s.agenda.senders, s)
	}
}

func (s *sender) owe(result Result) {
	s.results, s.unsent = append(s.results, result), s.unsent+len(result.Receipt)
	s.list()
}

// dropReceipts has the heads of the waiting results reported lost.
func (s *sender) dropReceipts() {
	for i := range s.results {
		s.results[i].Receipt = nil
	}
	s.held.bytes, s.unsent = s.held.bytes-s.unsent, 0
}

// noteLeaving ends the advance with the first head that had to queue. Each that did not earns some back.
func (s *sender) noteLeaving(cameAt int) {
	s.catchUp()
	s.left++
	s.held.latest.list()
	s.advance = min(s.advance+1, s.mostAdvance)
	switch hasQueued := s.agenda.beats-cameAt > horizon; {
	case !hasQueued:
		s.queued = max(s.queued-1, 0)
	case !s.isSource:
		s.advance, s.agenda.queuedAt = 0, s.agenda.beats
	case s.queued < manyQueued:
		s.queued++
	default:
		s.agenda.queuedAt = s.agenda.beats
	}
}

func (s *sender) catchUp() {
	if beats := s.agenda.beats - s.pacedAt; beats > 0 {
		s.pace = (s.pace + recent*(float64(s.left)-s.pace)) * math.Pow(1-recent, float64(beats-1))
		s.left, s.pacedAt = 0, s.agenda.beats
	}
}

// reply gives results and credit. A window follows from the sender's own pace alone, so unused credit costs
// nobody else anything, and counts no other sender's heads.
func (s *sender) reply(share int, fits func(bytes int) bool) (replies Replies, due, more bool) {
	s.catchUp()
	window := min(leastWindow+s.advance+int(horizon*s.pace), share)
	limit := max(s.limit, s.offered+uint64(max(window-s.held.heads, 0)))
	if runsLow := limit > s.limit && 2*(s.limit-s.offered) < uint64(window); !runsLow && len(s.results) == 0 {
		return replies, false, false
	}
	if !fits(0) {
		return replies, false, true
	}
	for len(s.results) > 0 && fits(len(s.results[0].Receipt)) {
		s.held.bytes -= len(s.results[0].Receipt)
		s.unsent -= len(s.results[0].Receipt)
		replies.Results = append(replies.Results, shift(&s.results))
	}
	// The order in which they came would show which heads shared a next hop.
	slices.SortStableFunc(replies.Results, func(a, b Result) int { return cmp.Compare(a.Offer, b.Offer) })
	if more = len(s.results) > 0; !more { // A sender that is behind with its results gets no new work.
		s.limit = limit
	}
	replies.To, replies.Limit = s.name, s.limit
	return replies, true, more
}

// wayBack is all that a hop keeps of a head that it has sent on.
type wayBack struct {
	from  *sender
	offer uint64
	// told is set once the sender has had a result of either kind.
	told bool
}

func (w *wayBack) reassure(interim []byte) {
	if !w.told && !w.from.closed && len(interim) <= usualBytes && w.from.held.take(len(interim)) {
		w.from.owe(Result{Offer: w.offer, Receipt: interim, Interim: true})
	}
	w.told = true
}

func (w *wayBack) answer(receipt []byte) {
	if w.told = true; w.from.closed {
		return
	}
	if !w.from.held.take(len(receipt)) {
		receipt = nil
	}
	w.from.owe(Result{Offer: w.offer, Receipt: receipt})
}
