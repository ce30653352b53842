package flow

const (
	// horizon is how many beats of work a hop lets in. Credit takes two or three to come back,
	// and what is left over lets a sender speed up.
	horizon = 5
	// recent is the weight of the latest beat in a pace. Times horizon it must stay under one, or else
	// heads that leave in a bunch earn credit for a larger bunch, and queues grow without end.
	recent = 0.15
	// leastWindow lets a link start. On a slow road every sender has that many heads in line, so it must be small.
	leastWindow = 1
)

// pace is how many heads have lately left a hop in a beat.
type pace struct {
	perBeat float64
	counted int
}

func (p *pace) beat() float64 {
	p.perBeat += recent * (float64(p.counted) - p.perBeat)
	p.counted = 0
	return p.perBeat
}

// sender is the receiving end of one stream.
type sender[Receipt any] struct {
	name   string
	closed bool
	// offered and left count its heads that have come, and those since sent on or answered.
	offered, left, limit uint64
	pace                 pace
	results              []Result[Receipt]
}

// reply ends a beat. A window follows the sender's own pace, so unused credit costs nobody else
// anything. The part that all get alike draws competing senders towards equal paces.
func (s *sender[Receipt]) reply(evenPace float64, share int) (_ Replies[Receipt], due bool) {
	window := uint64(min(leastWindow+int(horizon*(s.pace.beat()+evenPace)), share))
	limit := max(s.limit, s.left+window)
	if runsLow := limit > s.limit && 2*(s.limit-s.offered) < window; !runsLow && len(s.results) == 0 {
		return Replies[Receipt]{}, false
	}
	replies := Replies[Receipt]{To: s.name, Results: s.results, Limit: limit}
	s.limit, s.results = limit, nil
	return replies, true
}

// wayBack is all that a hop keeps of a head that it has sent on.
type wayBack[Receipt any] struct {
	from  *sender[Receipt]
	offer uint64
}

func (w wayBack[Receipt]) answer(receipt *Receipt) {
	if !w.from.closed {
		w.from.results = append(w.from.results, Result[Receipt]{w.offer, receipt})
	}
}
