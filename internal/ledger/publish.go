package ledger

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/judge"
	"keelstone.example/treepollen/internal/mirror"
	"keelstone.example/treepollen/internal/mix"
	"keelstone.example/treepollen/internal/source"
)

// PublishBatch makes a mixed batch public, but for tags that a public head
// covers and for what this relay's quota has no room for.
func (l *Ledger) PublishBatch(batch mix.Batch) {
	// In parts, so that the budget sees the first before it weighs the next.
	const part = 32
	var heads []head.Head
	for _, h := range batch.Heads() {
		if l.Budget.Standing(h).Over && l.Judge.Covered(h) || !l.pacesOld(h) {
			continue
		}
		if heads = append(heads, h); len(heads) >= max(part, h.Log().HeadsPerHour/part) {
			l.publish(heads...)
			heads = nil
		}
	}
	l.publish(heads...)
}

// pacesOld reports whether h may be published now. While feeds are slow, many relays are asked to
// publish the same old heads, and would spend the hour's quota on copies. The mix offers h again.
func (l *Ledger) pacesOld(h head.Head) bool {
	if l.LaneOf(h) != budget.LaneOld || l.Listed(h) {
		return true
	}
	_, quota := budget.Quota(l.env.Directory.Get(), directory.Node{Role: l.role}, h.Log(), budget.LaneOld, 0)
	if l.oldRush == nil || l.oldQuota != quota {
		l.oldRush, l.oldQuota = budget.NewRush(quota), quota
	}
	return l.oldRush.Allow()
}

// PublishFromLog makes public a head that came from its log and not from a client.
func (l *Ledger) PublishFromLog(h head.Head) { l.publish(h) }

// publishForJudge does nothing while the judge is still loading.
func (l *Ledger) publishForJudge(h head.Head) {
	if l.Judge != nil {
		l.publish(h)
	}
}

func (l *Ledger) publish(heads ...head.Head) {
	var public []judge.Public
	var pacer clock.Pacer
	for _, h := range heads {
		pacer.Pace()
		if l.Listed(h) {
			continue
		}
		verdict := l.Judge.Check(h.LogID(), h.Tree())
		addition, paid := l.stamp(entry.HeadKey(h), h, nil, l.LaneOf(h))
		// Without quota a fork still gets out, inside its evidence.
		addition.Unlisted, addition.FirstHand = !paid, paid
		if paid || verdict == judge.Conflicting && l.Judge.HasRoomForEvidence(h.LogID()) {
			public = append(public, judge.Public{Head: h, Addition: addition})
		}
	}
	l.Judge.Hold(public)
}

// LaneOf says which of its publisher's quotas a head is counted against.
func (l *Ledger) LaneOf(h head.Head) budget.Lane {
	lane := l.Budget.Standing(h).Lane(h.Log())
	if lane != budget.LaneCurrent && l.Judge.Check(h.LogID(), h.Tree()) == judge.Conflicting {
		return budget.LaneCurrent
	}
	return lane
}

// stamp makes an entry, and reports whether this node's quota paid for a stamp on it.
func (l *Ledger) stamp(key feed.Key, h head.Head, link *entry.Link, lane budget.Lane) (feed.Addition, bool) {
	now := clock.Now()
	body := entry.Stamped{Checkpoint: h.Bytes(), Link: link}
	account, quota := budget.Quota(l.env.Directory.Get(), directory.Node{Name: l.env.Self, Role: l.role}, h.Log(), lane, entry.HourOf(now))
	if lane == budget.LaneOld && l.role == directory.Relay {
		quota += budget.Trickle(quota, now)
	}
	paid := l.accounts.Take(account, quota)
	if paid {
		body.Stamp = entry.NewStamp(l.env.Self, l.env.Key, key, account.Hour)
	}
	return feed.Addition{Entry: feed.Entry{Key: key, Time: now.Unix(), Body: body.Encode()}, Live: true}, paid
}

func (l *Ledger) shareLink(link mirror.Link) {
	proof := &entry.Link{Size: link.From.N, Root: link.From.Hash, Proof: link.Proof}
	if addition, paid := l.stamp(entry.LinkKey(link.From, link.To), link.To, proof, budget.LaneLinks); paid {
		l.Feed.Append([]feed.Addition{addition})
	}
}

// UseLinkFromLog takes a verified link that a log sent, and passes it on if it
// is on this auditor's branch.
func (l *Ledger) UseLinkFromLog(link mirror.Link) {
	l.Judge.UseLink(link)
	if log := link.To.Log(); link.From.N > 0 && link.From.N < link.To.Size() && !source.HasTiles(log) &&
		l.Judge.Check(log.ID(), link.To.Tree()) == judge.Consistent {
		l.shareLink(link)
	}
}
