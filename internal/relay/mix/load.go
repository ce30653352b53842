package mix

import (
	"cmp"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/relay/backlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// paceSpan outlasts the bunches in which receipts come, and paceWindow the fits and starts of a full road.
	paceSpan, paceWindow = 2 * time.Second, 30 * time.Second
	// A presumed pace gives way sooner.
	firstWindow = 6 * time.Second
	// So few heads may be late for other reasons than a full road, and so may those of the last lateAfter.
	fewHeads, lateAfter = 256, 4 * time.Second
	// A road that has brought nothing for roadLife is none.
	roadLife = 10 * time.Second
	// auditorsPace is the heads a second that each auditor is taken to manage, until the road has been the limit.
	auditorsPace = 400
)

// Load is what the door needs to know of the road. It counts each hand-in's heads, and so shows nothing of which they are.
type Load struct {
	// Waiting and Spare count the heads that have had their crowd, have no receipt, and are not urgent.
	Waiting, Spare int
	// WaitingBulk and SpareBulk are those of them that were handed in as Bulk, or inherited.
	WaitingBulk, SpareBulk int
	// Uncrowded will be Waiting once they have had their crowd.
	Uncrowded int
	// Oldest is the longest that a Waiting head has been in line since the last outage.
	Oldest time.Duration
	// Pace is how many heads a second left when the road was last the limit, or since if that is more.
	Pace float64
	// Outage is set while no auditor is in reach.
	Outage bool
	// HasRoad is set if an auditor is in reach, and receipts come.
	HasRoad bool
}

// Load is up to date within a step.
func (m *Mix) Load() Load {
	m.gauge.mu.Lock()
	defer m.gauge.mu.Unlock()
	return m.gauge.load
}

// presumedPace is a relay's even share of the auditors.
func presumedPace(d *directory.Directory) float64 {
	return auditorsPace * float64(len(d.Auditors())) / float64(max(len(d.Relays()), 1))
}

// gauge works out the Load.
type gauge struct {
	mu   sync.Mutex
	load Load
	// marks has one for each span of the last paceWindow, or since the last outage.
	marks []mark
	// limit is the pace when the road was last the limit, or its best since. While that is zero, presumed stands in.
	// lately is the pace when a head last left.
	limit, presumed, lately float64
	// keptUp is when the road was last not the limit, and calm its pace then.
	keptUp mark
	calm   float64
	// These are the last times at which no auditor was in reach, and at which heads ended or none waited.
	cutOff, moved time.Time
}

// mark says how many heads had ended by a time.
type mark struct {
	at    time.Time
	ended int64
}

func (m mark) paceSince(earlier mark) float64 {
	return float64(m.ended-earlier.ended) / m.at.Sub(earlier.at).Seconds()
}

func newGauge(presumed, limit float64, now time.Time) *gauge {
	return &gauge{load: Load{Pace: cmp.Or(limit, presumed)}, marks: []mark{{at: now}}, presumed: presumed, limit: limit, keptUp: mark{at: now}, cutOff: now}
}

func (g *gauge) lastLimit() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.limit
}

// note is given the counts from before a step's release.
func (g *gauge) note(counts backlog.Counts, inLine time.Duration, inReach bool, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	open := counts.Waiting + counts.Spare
	if !inReach || counts.Queued == 0 && float64(open) <= max(fewHeads, g.lately*lateAfter.Seconds()) {
		g.keptUp, g.calm = mark{now, counts.Ended}, g.lately
	}
	if open == 0 {
		g.moved = now
	}
	if !inReach { // An outage says nothing of the road's pace.
		g.cutOff, g.marks = now, []mark{{now, counts.Ended}}
	}
	g.measure(mark{now, counts.Ended})
	g.load = Load{
		Waiting: counts.Waiting, Spare: counts.Spare, WaitingBulk: counts.WaitingBulk, SpareBulk: counts.SpareBulk,
		Uncrowded: counts.Uncrowded, Oldest: min(inLine, now.Sub(g.cutOff)), Pace: max(cmp.Or(g.limit, g.presumed), g.lately),
		Outage: !inReach, HasRoad: inReach && now.Sub(g.moved) < roadLife,
	}
}

// measure ends a span, if it is over.
func (g *gauge) measure(now mark) {
	last := g.marks[len(g.marks)-1]
	if now.at.Sub(last.at) < paceSpan {
		return
	}
	g.marks = append(g.marks, now)
	for now.at.Sub(g.marks[1].at) >= paceWindow {
		g.marks = g.marks[1:]
	}
	pace, behind, isMoving := now.paceSince(g.marks[0]), now.at.Sub(g.keptUp.at), now.ended > last.ended
	if isMoving {
		g.lately, g.moved = pace, now.at
	}
	switch {
	case behind >= paceWindow:
		g.limit, g.lately = max(pace, 1), pace
	case g.limit == 0 && behind >= firstWindow && isMoving:
		g.limit = max(now.paceSince(g.keptUp), g.calm, 1)
	case g.limit > 0 && now.at.Sub(g.marks[0].at) >= paceWindow:
		g.limit = max(g.limit, pace)
	}
	if now.ended == 0 { // The time before the first head would only dilute the pace.
		g.marks = []mark{now}
	}
}
