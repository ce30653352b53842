package ledger

import (
	"context"
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/judge"
	"keelstone.example/treepollen/internal/source"
)

const (
	// A relay gives the auditors this many polls to cover what it was shown.
	coverPolls = 5
	// About this many auditors publish each poll of a log that is over budget,
	// which may show every one of them another head.
	publishersOverBudget = 4
)

// poll is what this node last heard from a log.
type poll struct {
	latest head.Head
	// uncovered is the oldest polled head that no public head covers.
	uncovered head.Head
	since     time.Time
}

// JustPolled returns the copy of h that its log last served to this node, if it did.
func (l *Ledger) JustPolled(h head.Head) (head.Head, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	latest := l.polls[h.LogID()].latest
	return latest, !latest.IsZero() && latest.ID() == h.ID()
}

// polled decides whether a head that the log showed this node needs publishing.
func (l *Ledger) polled(h head.Head) {
	l.mu.Lock()
	p := l.polls[h.LogID()]
	l.mu.Unlock()
	p.latest = h
	if !p.uncovered.IsZero() && (l.Judge.Covered(p.uncovered) || l.Judge.HoldsTree(p.uncovered)) {
		p.uncovered = head.Head{}
	}
	d := l.env.Directory.Get()
	switch {
	case l.Judge.HoldsTree(h):
	case l.Judge.Check(h.LogID(), h.Tree()) == judge.Conflicting:
		l.publish(h)
	case l.role == directory.Auditor && !l.Budget.Standing(h).Over:
		l.publish(h)
	case l.Judge.Covered(h):
	case l.role == directory.Auditor && rand.IntN(len(d.Auditors())+1) <= publishersOverBudget:
		l.publish(h)
	case p.uncovered.IsZero():
		p.uncovered, p.since = h, time.Now()
	}
	if !p.uncovered.IsZero() && time.Since(p.since) >= coverPolls*d.Timing().Poll {
		l.publish(p.uncovered)
		p.uncovered = head.Head{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.polls[h.LogID()] = p
}

// publishLastWords publishes the tip of a log that has stopped answering, if no
// public head covers it. A log could show one node a fork, and then fall silent.
func (l *Ledger) publishLastWords(ctx context.Context) {
	for {
		patience := coverPolls * l.env.Directory.Get().Timing().Poll
		if !clock.Sleep(ctx, patience) {
			return
		}
		for _, log := range l.env.Directory.Get().Logs().All() {
			m := l.Mirrors.Of(log.ID())
			if m == nil || !source.HasTiles(log) || clock.Now().Sub(m.Health().LastPoll) < patience {
				continue
			}
			if tip, ok := m.Tip(); ok && !l.Judge.Covered(tip) && !l.Judge.HoldsTree(tip) {
				l.publish(tip)
			}
		}
	}
}
