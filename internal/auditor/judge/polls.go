package judge

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/source"
)

// coverPolls is how many polls of a tagging log may go uncovered. It can show each auditor
// another head, so they publish only enough to cover each other's.
const coverPolls = 5

const maxUnplacedPolls = 256

func hasTiles(log *head.Log) bool { return source.HasTiles(log) && IsAsked(log) }

// Polled implements ledger.Judge.
func (j *Judge) Polled(h head.Head) {
	j.with(h.LogID(), func(d *docket) {
		if d.lastPoll.IsZero() || d.lastPoll.ID() != h.ID() {
			d.fromPolls++
		}
		d.lastPoll = h // The same head may now be verified under another edition.
		if h.Size() > d.largestPoll.Tree.N {
			d.largestPoll = vouched{h.Tree(), cosigningMajority(j.env.Directory.Get())}
		}
	})
	for _, earlier := range j.placedPolls(h) {
		j.publishPolled(earlier, true)
	}
	j.publishPolled(h, true)
}

// Served returns the largest size that a log is known to have served to any auditor, and the time from one prompt auditor's poll to the next one's.
func (j *Judge) Served(log head.LogID) (size int64, every time.Duration) {
	j.with(log, func(d *docket) { size = max(d.servedElsewhere, d.largestPoll.Tree.N) })
	d, m := j.env.Directory.Get(), j.Mirrors.Of(log)
	every = d.Timing().Poll
	if size > 0 && m != nil && m.Interval() <= every && !j.OverBudget(log) { // Else it has heard of no poll yet, the turns are uneven, or few polls are published.
		return size, every * time.Duration(promptStride(d)) / time.Duration(max(len(d.Auditors()), 1))
	}
	return size, time.Hour
}

// placedPolls returns the heads of earlier polls that have come onto the branch since, and keeps h if it may yet.
// A url that lags behind witness calls serves the hashes that link a head to the tip only with a later head.
func (j *Judge) placedPolls(h head.Head) (placed []head.Head) {
	var heads, left []head.Head
	j.with(h.LogID(), func(d *docket) { heads, d.unplacedPolls = d.unplacedPolls, nil })
	heads = slices.DeleteFunc(heads, func(old head.Head) bool { return old.Tree() == h.Tree() || old.Log() != h.Log() })
	for _, old := range heads {
		if verdict := j.Check(h.LogID(), old.Tree()); verdict == ledger.Consistent {
			placed = append(placed, old)
		} else if verdict == ledger.Unresolved {
			left = append(left, old)
		}
	}
	if j.Check(h.LogID(), h.Tree()) == ledger.Unresolved {
		left = append(left[max(len(left)+1-maxUnplacedPolls, 0):], h)
	}
	j.with(h.LogID(), func(d *docket) { d.unplacedPolls = left })
	return placed
}

func (j *Judge) publishPolled(h head.Head, mayWait bool) {
	switch {
	case j.Check(h.LogID(), h.Tree()) != ledger.Consistent:
		if !j.holdsTree(h) {
			j.publish(feed.Unresolved, now(h))
		}
	case j.IsOutdated(h):
		p := now(h)
		p.Polled = true
		j.announce(feed.Main, p)
	case !j.isNewlyPolled(h): // A log may sign a frozen tree anew for every poll.
	case mayWait && j.holdPoll(h):
	case !j.isOver(h.Log(), 0) || j.longUncovered(h):
		p := j.bridged(h)
		p.Polled = true
		j.publish(feed.Main, p)
	}
}

// holdsTree reports whether a public head has h's tree.
func (j *Judge) holdsTree(h head.Head) (held bool) {
	j.scanTree(h, 0, func(feed.Key) bool {
		held = true
		return false
	})
	return held
}

// isNewlyPolled reports whether h has a tree, or an era, that no polled head has had.
func (j *Judge) isNewlyPolled(h head.Head) bool {
	common, held := j.commonOfTree(h, polled)
	return !held || eraOf(h) > eraOf(common)
}

func (j *Judge) longUncovered(h head.Head) (long bool) {
	common := j.Common(h.Log(), 1)
	covered := len(common) > 0 && common[0].Size() >= h.Size()
	j.with(h.LogID(), func(d *docket) {
		switch {
		case covered:
			d.uncoveredSince = time.Time{}
		case d.uncoveredSince.IsZero():
			d.uncoveredSince = time.Now()
		case time.Since(d.uncoveredSince) >= coverPolls*j.env.Directory.Get().Timing().Poll:
			long, d.uncoveredSince = true, time.Time{}
		}
	})
	return long || len(common) == 0
}
