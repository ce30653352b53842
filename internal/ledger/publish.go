package ledger

import (
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/judge"
	"keelstone.example/treepollen/internal/mirror"
	"keelstone.example/treepollen/internal/mix"
)

// PublishBatch makes a mixed batch public, but for tags that a public head
// covers and for what this relay's quota has no room for.
func (l *Ledger) PublishBatch(batch mix.Batch) {
	// In parts, so that the budget sees the first before it weighs the next.
	const part = 32
	var heads []head.Head
	for _, h := range batch.Heads() {
		if l.Budget.Standing(h).Over && l.Judge.Covered(h) {
			continue
		}
		if heads = append(heads, h); len(heads) >= max(part, h.Log().HeadsPerHour/part) {
			l.publish(heads...)
			heads = nil
		}
	}
	l.publish(heads...)
}

// PublishFromLog makes public a head that came from its log and not from a client.
func (l *Ledger) PublishFromLog(h head.Head) { l.publish(h) }

func (l *Ledger) publish(heads ...head.Head) {
	var public []judge.Public
	for _, h := range heads {
		if l.Listed(h) {
			continue
		}
		verdict := l.Judge.Check(h.LogID(), h.Tree())
		old := verdict == judge.Unresolved && !l.Budget.Standing(h).Current
		addition, paid := l.stamp(entry.HeadKey(h), h, nil, old)
		// Without quota a fork still gets out, inside its evidence.
		addition.Unlisted = !paid
		if paid || verdict == judge.Conflicting && l.Judge.HasRoomForEvidence(h.LogID()) {
			public = append(public, judge.Public{Head: h, Addition: addition})
		}
	}
	l.Judge.Hold(public)
}

// stamp makes an entry, and reports whether this node's quota paid for a stamp on it.
func (l *Ledger) stamp(key feed.Key, h head.Head, link *entry.Link, old bool) (feed.Addition, bool) {
	now := clock.Now()
	body := entry.Stamped{Checkpoint: h.Bytes(), Link: link}
	account := budget.Account{Node: l.env.Self, Log: h.LogID(), Hour: entry.HourOf(now), Lane: budget.LaneOf(old)}
	paid := l.accounts.Take(account, budget.Quota(l.env.Directory.Get(), l.role, h.Log()))
	if paid {
		body.Stamp = entry.NewStamp(l.env.Self, l.env.Key, key, account.Hour, old)
	}
	return feed.Addition{Entry: feed.Entry{Key: key, Time: now.Unix(), Body: body.Encode()}, Live: true}, paid
}

func (l *Ledger) shareLink(link mirror.Link) {
	proof := &entry.Link{Size: link.From.N, Root: link.From.Hash, Proof: link.Proof}
	if addition, paid := l.stamp(entry.LinkKey(link.From, link.To), link.To, proof, true); paid {
		l.Feed.Append([]feed.Addition{addition})
	}
}

// UseLinkFromLog takes a verified link that a log sent, and passes it on if it
// is on this auditor's branch.
func (l *Ledger) UseLinkFromLog(link mirror.Link) {
	l.Judge.UseLink(link)
	if log := link.To.Log(); link.From.N > 0 && link.From.N < link.To.Size() && (log.URL == "" || log.API == head.APIRFC6962) &&
		l.Judge.Check(log.ID(), link.To.Tree()) == judge.Consistent {
		l.shareLink(link)
	}
}

const (
	// A relay gives the auditors this many polls to cover what it was shown.
	coverPolls = 5
	// About this many auditors publish each poll of a log that is over budget,
	// which may show every one of them another head.
	publishersOverBudget = 4
)

// poll is what this node last heard from a log.
type poll struct {
	latest head.ID
	// uncovered is the oldest polled head that no public head covers.
	uncovered head.Head
	since     time.Time
}

// JustPolled reports whether h is what its log last served to this node.
func (l *Ledger) JustPolled(h head.Head) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.polls[h.LogID()].latest == h.ID()
}

// polled decides whether a head that the log showed this node needs publishing.
func (l *Ledger) polled(h head.Head) {
	l.mu.Lock()
	p := l.polls[h.LogID()]
	l.mu.Unlock()
	p.latest = h.ID()
	if !p.uncovered.IsZero() && (l.Judge.Covered(p.uncovered) || l.hasTree(p.uncovered)) {
		p.uncovered = head.Head{}
	}
	d := l.env.Directory.Get()
	switch {
	case l.hasTree(h):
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

// hasTree reports whether h, or another head of its tree, is public here. A log
// may sign a frozen tree anew for every poll.
func (l *Ledger) hasTree(h head.Head) bool {
	if _, held := l.Feed.Get(entry.HeadKey(h)); held {
		return true
	}
	found := false
	l.Judge.FirstOfSize(h.LogID(), h.Size(), func(other head.Head) bool {
		found = other.Root() == h.Root()
		return !found
	})
	return found
}
