package round

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Lease is the furthest ahead that a relay can promise to hold a crowd, since it may crash.
const Lease = maxHold + time.Second

// oldestCrowd is how long before the gatherer began a crowd may have left. It keeps sums of durations from overflowing.
const oldestCrowd = 365 * 24 * time.Hour

// Tally is the gatherer's count. It has no clock, no I/O and no lock.
type Tally struct {
	began  time.Time
	round  uint64
	crowds map[string]claim
	need   int
	cutoff time.Time
	// held and spread are when a round last closed on crowds that were all so.
	held, spread time.Time
}

type claim struct {
	// until is the last moment at which the crowd is known to be at its relay.
	until  time.Time
	spread bool
}

// NewTally returns a Tally that has closed no round.
func NewTally(now time.Time) *Tally {
	return &Tally{began: now, round: rand.Uint64(), crowds: map[string]claim{}}
}

// Add counts the report of one of a site's relays. Replays and late reports do no harm.
func (t *Tally) Add(site string, r Report, now time.Time) {
	if !r.Crowd || r.Round != t.round || r.Until < -oldestCrowd {
		return
	}
	c := t.crowds[site]
	if until := t.began.Add(min(r.Until, now.Sub(t.began)+Lease)); until.After(c.until) {
		c.until = until
	}
	c.spread = c.spread || r.Spread
	t.crowds[site] = c
}

// Close ends the round if it has its crowds, and reports whether it did.
//
// It takes the best kind of crowd that the network has had within a lull. So where clients come
// from many networks, one range of addresses closes no round. Crowds that have already left
// count only where rounds have stopped, and only for heads that came before they left.
func (t *Tally) Close(rules Rules, now time.Time) bool {
	if rules.Need < t.need {
		clear(t.crowds) // Some may be from liars that the directory has just lost.
	}
	t.need = rules.Need
	lapsed := func(at time.Time) bool { return at.IsZero() || now.Sub(at) >= rules.Lull }
	cutoff := t.lastHeldBy(rules.Need, true, now)
	switch {
	case cutoff.Equal(now):
		t.spread = now
	case !lapsed(t.spread):
		return false
	default:
		cutoff = t.lastHeldBy(rules.Need, false, now)
	}
	if cutoff.Equal(now) {
		t.held = now
	} else if !lapsed(t.held) || !cutoff.After(t.cutoff) {
		return false
	}
	t.round, t.cutoff = rand.Uint64(), cutoff
	clear(t.crowds)
	return true
}

// lastHeldBy is the latest moment at or after which need relays held a crowd, or the zero time.
// Fewer liars than that cannot move it past an honest crowd.
func (t *Tally) lastHeldBy(need int, spreadOnly bool, now time.Time) time.Time {
	var times []time.Time
	for _, c := range t.crowds {
		if c.spread || !spreadOnly {
			times = append(times, c.until)
		}
	}
	if len(times) < need {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	if last := times[len(times)-need]; last.Before(now) {
		return last
	}
	return now
}

// News is the answer to a report that arrives now.
func (t *Tally) News(now time.Time) News {
	news := News{Round: t.round, Clock: now.Sub(t.began)}
	if !t.cutoff.IsZero() {
		news.Frees, news.Cutoff = true, t.cutoff.Sub(now)
	}
	return news
}
