package ledger

import (
	"cmp"
	"maps"
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A log can sign the same message with a new key, which is no new head. So what is under a key that has
// left the directory stays on disk only until the same comes under a listed one, and is not kept in memory.

// under gives a head, which may have been opened under another directory, as it is under logs. That is no head if it does not verify.
func under(logs *head.Logs, h head.Head) head.Head {
	log, listed := logs.ByID(h.LogID())
	if h.IsZero() || !listed {
		return head.Head{}
	}
	if log == h.Log() {
		return h
	}
	if now, then := log.Config(), h.Log().Config(); now.Key == then.Key && slices.Equal(now.Keys, then.Keys) {
		return h
	}
	h, _ = logs.WithOutsized().Open(h.Bytes())
	return h
}

func isListed(logs *head.Logs, h head.Head) bool { return !under(logs, h).IsZero() }

func (p pin) under(logs *head.Logs) (now pin, listed bool) {
	for i, h := range p.signed {
		p.pair[i] = under(logs, h)
	}
	return p, !p.pair[0].IsZero() && !p.pair[1].IsZero()
}

func areListed(logs *head.Logs, pair [2]head.Head) bool {
	return isListed(logs, pair[0]) && isListed(logs, pair[1])
}

// keepListed forgets what a restart under logs would not load. A log that has left has nothing to hide.
func (p *page) keepListed(log head.LogID, logs *head.Logs) {
	if p.logs == logs {
		return
	}
	p.logs = logs
	if _, listed := logs.ByID(log); !listed {
		return
	}
	p.recent, p.cover = slices.Clone(p.recent), under(logs, p.cover)
	for i, h := range p.recent {
		p.recent[i] = under(logs, h)
	}
	p.recent = slices.DeleteFunc(p.recent, head.Head.IsZero)
	old := p.forks
	var pins []pin
	for _, then := range old.pins {
		if now, listed := then.under(logs); listed {
			pins = append(pins, now)
		}
	}
	if slices.Equal(pins, old.pins) {
		return
	}
	p.forks = newForks()
	for _, pin := range pins {
		p.forks.add(pin)
		if seen, shown := old.seen[pin.key]; shown {
			p.forks.verified[pin.key], p.forks.seen[pin.key] = old.verified[pin.key], seen
		}
	}
	if p.forks.hasHeavy = old.hasHeavy && p.forks.hasOutsized; len(p.forks.seen) > 0 {
		p.forks.first = slices.Min(slices.Collect(maps.Values(p.forks.seen)))
	}
}

// IsOutdated reports whether this node has h only under a key that has left the directory,
// or needs a signature that h has.
func (l *Ledger) IsOutdated(h head.Head) bool {
	_, outdated := l.succeed(Public{Head: h})
	return outdated != nil
}

// needsSignature reports whether h may be a fork, and has a signer that this node's copy lacks.
func (l *Ledger) needsSignature(h head.Head) bool {
	if !entry.MayJoin(h) {
		return false
	}
	record, _ := l.Feed.Get(entry.HeadKey(h))
	return entry.AddsSigner(h.Bytes(), record.Entry) && l.Check(h.LogID(), h.Tree()) != Consistent
}

// succeed returns what to store for p, and the body of the copy that gives way to it, if any.
func (l *Ledger) succeed(p Public) (successor Public, outdated []byte) {
	logs, h := l.env.Directory.Get().Logs(), p.Head
	record, held := l.Feed.Get(entry.HeadKey(h))
	if entry.Outdates(logs, h.Bytes(), record.Entry) {
		return p, record.Body
	}
	if !held || !l.judged || VerdictOf(record) == Consistent || !l.needsSignature(h) {
		return p, nil
	}
	own, bridge, err := entry.Open(logs, record.Entry)
	if err != nil {
		return p, nil
	}
	joined, gains := entry.Join(logs, own, h.Bytes())
	if !gains {
		return p, nil
	}
	// It is the same head, and only its verdict is given anew.
	p.Head, p.Time, p.Bridge = joined, record.Time, cmp.Or(bridge, p.Bridge)
	p.Marks |= record.Marks &^ feed.Marks(Conflicting)
	return p, record.Body
}

// HasListedTip reports whether evidence can set a head against the tip of a log's branch.
func (l *Ledger) HasListedTip(log head.LogID) bool {
	m := l.Mirrors.Of(log)
	if m == nil {
		return false
	}
	tip, _ := m.Tip()
	recent := l.Recent(log)
	return isListed(l.env.Directory.Get().Logs(), tip) || len(recent) > 0 && recent[len(recent)-1].Size() >= tip.Size()
}

// OutdatedEvidence names a log's stored pieces that have a head under a key that is not listed.
func (l *Ledger) OutdatedEvidence(log head.LogID) (keys []feed.Key) {
	prefix := entry.Prefix(entry.KindEvidence, log)
	l.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		if !l.isVerified(record) {
			if _, err := evidence.Parse(l.env.Directory.Get().Logs(), record.Body); entry.Unverifiable(err) {
				keys = append(keys, record.Key)
			}
		}
		return true
	})
	return keys
}

func (l *Ledger) isUnverifiedEvidence(key feed.Key) bool {
	if key[0] != entry.KindEvidence {
		return false
	}
	record, held := l.Feed.Get(key)
	return held && !l.isVerified(record)
}
