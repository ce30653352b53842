package mirror

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
)

// staleAge is a long silence or standstill of the log, or the age of a head that may come from a cache.
const staleAge = 10 * time.Minute

// dating is what a poller needs to tell a stale answer from the log's present size.
type dating struct {
	// answered is when the log last served a head, and firstAnswered when it first did after a long silence or standstill.
	answered, firstAnswered time.Time
	// untried has the marks of that answer and of the old heads right after it, until a later one shows whether they were stale.
	untried []mark
	// floor is the tip's size at the end of a long silence, until an answer reaches it.
	floor int64
	// lastSize is that of the last answer, and moved when answers came to it.
	lastSize int64
	moved    time.Time
}

// date puts a polled head on the timeline. A stale answer does harm only if it is the first news for
// long: the log's past would seem to have been signed since. It needs the lock.
func (p *poller) date(log *head.Log, polled head.Head, age time.Duration) {
	isFirst := time.Since(p.answered) > staleAge+2*p.interval(log)
	if isFirst {
		p.floor = p.branch.size()
	}
	// The log had signed more before it answered, however often a cache repeats this.
	if polled.Size() < p.floor {
		p.answered = time.Now()
		return
	}
	isFirst, p.floor = isFirst || p.floor > 0, 0
	if signed, dated := polled.Timestamp(); dated {
		age = clock.Now().Sub(signed)
	}
	if p.answered = time.Now(); isFirst {
		p.untried, p.firstAnswered = nil, p.answered
	}
	endsStandstill := polled.Size() > p.lastSize && time.Since(p.moved) > staleAge
	if polled.Size() != p.lastSize {
		p.lastSize, p.moved = polled.Size(), p.answered
	}
	mayBeStale := len(p.untried) > 0 && age > staleAge
	if n := len(p.untried); n > 0 {
		switch growth := polled.Size() - p.untried[n-1].size; {
		case growth <= 0 && mayBeStale:
			return
		case growth > int64(log.HeadsPerHour):
			for _, wrong := range slices.Backward(p.untried) {
				p.timeline.retract(wrong)
			}
			// This answer is believed, or a slow log that backdates its heads would never be dated.
			p.untried, endsStandstill = nil, false
		}
	}
	if endsStandstill && age > staleAge {
		isFirst, p.untried, p.firstAnswered = true, nil, p.answered
	}
	// Several caches may answer in turn. That excuse ends, or a log could backdate its heads and never be dated.
	if noted := p.timeline.notePoll(polled.Size()); isFirst || mayBeStale && time.Since(p.firstAnswered) < staleAge {
		p.untried = append(p.untried, noted)
	} else {
		p.untried = nil
	}
	p.save()
}
