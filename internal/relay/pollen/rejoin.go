package pollen

import (
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A relay may have followed an auditor to which the log lied. The quorum brings it back.

// rejoinPolls is how long a branch may go without a quorum before it gives way to a rival that has one.
const rejoinPolls = 2 * widenPolls

// unreached is the oldest pollen of a log that the relay's branch has yet to reach.
type unreached struct {
	pollen head.Head
	since  time.Time
}

func (g *Gatherer) patience() time.Duration {
	return g.wideningTime() + rejoinPolls*g.directory.Timing().Poll
}

// rejoinIfOutvoted leaves a branch that conflicts with a cosigned head.
func (g *Gatherer) rejoinIfOutvoted(key feed.Key, lines [][]byte) {
	log := entry.LogOf(key)
	if since, stale := g.staleSince[log]; !stale || time.Since(since) < g.patience() {
		return
	}
	if rival, ok := g.public.Rival(key); ok {
		if _, met := g.cosigned(rival, lines); met {
			g.public.Rejoin(rival)
			delete(g.staleSince, log)
		}
	}
}

// rejoinIfLeftBehind leaves a fork that is too short to conflict with the pollen. Unless evidence sets the
// two apart, it waits longer, so that a mirror which only lags has tried another auditor.
func (g *Gatherer) rejoinIfLeftBehind(log head.LogID) {
	pollen := g.grains[log].Head
	switch oldest, waiting := g.unreached[log]; {
	case pollen.IsZero() || !g.public.MayBeRival(pollen):
		delete(g.unreached, log)
	case !waiting || !g.public.MayBeRival(oldest.pollen):
		g.unreached[log] = unreached{pollen, time.Now()}
	case time.Since(oldest.since) < g.patience():
	case g.isRival(oldest.pollen) || time.Since(oldest.since) >= g.patience()+g.directory.Timing().Grace:
		g.public.Rejoin(pollen)
		delete(g.unreached, log)
	}
}

func (g *Gatherer) isRival(h head.Head) bool {
	_, is := g.public.Rival(entry.HeadKey(h))
	return is
}
