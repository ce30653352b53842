package mix

import (
	"sync"
	"time"

	"keelstone.example/treepollen/internal/relay/backlog"
)

const (
	// paceSpan outlasts the bunches in which receipts come.
	paceSpan = 2 * time.Second
	// The latest span has the weight rise if it was faster than the pace, and else fall. A short
	// stall must turn no client away: each would bring its heads to a second relay.
	rise, fall = 0.3, 0.02
	// So few heads may be late for other reasons than a full road.
	fewHeads = 256
	// A road that has brought nothing for roadLife is none.
	roadLife = 10 * time.Second
)

// Load is what the door needs to know of the road. It counts each hand-in's heads, and so shows nothing of which they are.
type Load struct {
	// Waiting and Spare count the heads that have had their crowd, have no receipt, and are not urgent.
	Waiting, Spare int
	// WaitingBulk and SpareBulk are those of them that were handed in as Bulk.
	WaitingBulk, SpareBulk int
	// Pace is how many heads a second the road took when it was last the limit. It is zero if it never was.
	Pace float64
	// HasRoad is set if an auditor is in reach, and receipts come.
	HasRoad bool
}

// Load is up to date within a step.
func (m *Mix) Load() Load {
	m.gauge.mu.Lock()
	defer m.gauge.mu.Unlock()
	return m.gauge.load
}

// gauge works out the Load.
type gauge struct {
	mu   sync.Mutex
	load Load
	// The span began at since, when so many heads had ended. drained is set if the line was empty in it,
	// and fewest is the least that were without a receipt.
	since   time.Time
	ended   int64
	drained bool
	fewest  int
	// moved is the end of the last span in which heads ended, or none waited.
	moved time.Time
	// calm is how many heads a second the road has taken while it was not the limit.
	calm float64
}

// note is given the counts from before a step's release.
func (g *gauge) note(counts backlog.Counts, inReach bool, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.drained = g.drained || counts.Queued == 0
	g.fewest = min(g.fewest, counts.Waiting+counts.Spare)
	wasMoving := now.Sub(g.moved) < 2*paceSpan
	if span := now.Sub(g.since); span >= paceSpan {
		pace := float64(counts.Ended-g.ended) / span.Seconds()
		queuedOnRoad := g.fewest > max(fewHeads, 2*int(counts.Ended-g.ended))
		switch limited := (!g.drained || queuedOnRoad) && pace > 0 && wasMoving; {
		case limited && g.load.Pace == 0:
			g.load.Pace = max(pace, g.calm)
		case g.load.Pace == 0 && pace > 0:
			g.calm = towards(g.calm, pace)
		case limited || pace > g.load.Pace:
			g.load.Pace = towards(g.load.Pace, pace)
		}
		if g.since, g.ended, g.drained, g.fewest = now, counts.Ended, false, counts.Waiting+counts.Spare; pace > 0 || counts.Waiting+counts.Spare == 0 {
			g.moved = now
		}
	}
	g.load.WaitingBulk, g.load.SpareBulk = counts.WaitingBulk, counts.SpareBulk
	g.load.Waiting, g.load.Spare, g.load.HasRoad = counts.Waiting, counts.Spare, inReach && now.Sub(g.moved) < roadLife
}

func towards(known, latest float64) float64 {
	if latest > known {
		return known + rise*(latest-known)
	}
	return known + fall*(latest-known)
}
