package judge

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/source"
)

// No client may choose an auditor's branch, so a head above the tip stays open until a poll passes
// it. If polls stand still, as behind a stale cache, the log is asked to link such heads into an outlook.

// awaitsPoll reports whether a question about a head above the tip would be wasted: another auditor
// has polled it and this one's turn has yet to come, or the log allows few requests.
func (j *Judge) awaitsPoll(log *head.Log, record feed.Record) bool {
	m := j.Mirrors.Of(log.ID())
	if m == nil || !IsAsked(log) {
		return false
	}
	tip, _ := m.Tip()
	if entry.SizeOf(record.Key) <= tip.Size() {
		return false
	}
	age := ageOf(record) - time.Second // Times are whole seconds.
	return record.Marks&polled != 0 && age < min(m.Interval(), maxRetry) || m.IsRationed() && age < homesTime
}

// lookAhead raises the outlook to the largest open head, while the checkpoint stands still.
func (j *Judge) lookAhead(ctx context.Context, log *head.Log) {
	m := j.Mirrors.Of(log.ID())
	if m == nil || log.URL == "" {
		return
	}
	top, mayRise := j.tieOutlook(ctx, m, log.ID())
	if !mayRise || !m.StandsStill() {
		return
	}
	h, q, found := j.largestAhead(m, log.ID(), top)
	if !found {
		return
	}
	key, tried := entry.HeadKey(h), false
	var served head.Head
	j.with(log.ID(), func(d *docket) { served, tried, d.ahead = d.lastPoll, d.ahead == key, key })
	switch _, begun := m.Tip(); {
	case tried && !q.isDue():
	case !begun:
		// The stale checkpoint's own tiles may be gone. The next poll can cut them from these.
		_, _ = m.AskBetween(ctx, served.Tree(), h)
		j.put(ctx, log, key, q, j.ask)
	case j.vouches(log.ID(), served.Tree()):
		j.put(ctx, log, key, q, j.askAhead)
	}
}

// tieOutlook links the outlook to a tip that has moved, or else drops it: polls win.
func (j *Judge) tieOutlook(ctx context.Context, m *mirror.Mirror, log head.LogID) (top head.Head, mayRise bool) {
	tip, begun := m.Tip()
	tied := false
	j.with(log, func(d *docket) { top, tied = d.outlook.top, begun && d.outlook.has(tip.Tree()) })
	if !tied && tip.Size() < top.Size() {
		link, err := m.AskBetween(ctx, tip.Tree(), top)
		tied = err == nil && link.From == tip.Tree()
	}
	j.with(log, func(d *docket) {
		o := &d.outlook
		if !tied {
			o.drop()
		} else {
			o.roots[tip.Size()] = tip.Root()
			o.forgetBelow(tip.Size())
		}
		top, mayRise = o.top, len(o.placed) < maxPlaced && (tied || time.Since(o.backedAt) >= backingLife)
	})
	return top, mayRise
}

// largestAhead finds the largest open head above top that the log has not failed to prove, if polls
// have had time to reach any such head.
func (j *Judge) largestAhead(m *mirror.Mirror, log head.LogID, top head.Head) (h head.Head, q question, found bool) {
	tip, _ := m.Tip()
	lo, hi := entry.SizePrefix(entry.KindHead, log, max(tip.Size(), top.Size())+1), kv.End(entry.Prefix(entry.KindHead, log))
	left, waited := scannedAtOnce, false
	j.env.Store.ScanBack(kv.Key(kv.SpaceJudge, lo), kv.Key(kv.SpaceJudge, hi), func(key, value []byte) bool {
		if state := decodeQuestion(value); state.Failed == 0 {
			record, held := j.Feed.Get(feed.Key(key[1:]))
			if waited = waited || held && ageOf(record) >= m.Patience(); held && !found {
				h, found = j.Lookup(record.Key)
				q = state
			}
		}
		left--
		return (!found || !waited) && left > 0
	})
	return h, q, found && waited
}

// placeOf says whether the outlook has placed an open head, or else has room for it.
func (j *Judge) placeOf(key feed.Key) (placed, placeable bool) {
	log, size := entry.LogOf(key), entry.SizeOf(key)
	m := j.Mirrors.Of(log)
	if m == nil {
		return false, false
	}
	if tip, _ := m.Tip(); size > tip.Size() {
		j.withOutlook(log, func(o *outlook) {
			_, placed = o.placed[key]
			placeable = !placed && len(o.placed) < maxPlaced
		})
	}
	return placed, placeable
}

// askAhead is ask for a head that the outlook may place. The log owes that link like any other.
func (j *Judge) askAhead(ctx context.Context, key feed.Key) error {
	h, listed := j.Lookup(key)
	m := j.Mirrors.Of(entry.LogOf(key))
	if !listed || m == nil {
		return j.ask(ctx, key)
	}
	err := j.linkToOutlook(ctx, m, h)
	if placed, _ := j.placeOf(key); !placed && j.IsHome(h.LogID(), h.Size()) {
		_ = j.ask(ctx, key) // Other links may prove a fork.
	}
	if !IsAsked(h.Log()) {
		return errNotAsked
	}
	return err
}

// linkToOutlook asks for the link between h and the outlook's top, or the tip if there is no outlook.
func (j *Judge) linkToOutlook(ctx context.Context, m *mirror.Mirror, h head.Head) error {
	var top head.Head
	j.with(h.LogID(), func(d *docket) { top = d.outlook.top })
	tip, _ := m.Tip()
	smaller, larger := top, h
	if top.IsZero() {
		smaller = tip
	}
	if h.Size() <= smaller.Size() {
		smaller, larger = h, smaller
	}
	link, err := m.AskBetween(ctx, smaller.Tree(), larger)
	if err != nil {
		return err
	}
	fits := link.From == smaller.Tree()
	j.judgeLink(smaller, link)
	// Whichever came first, rivals that the log proves both wait for a poll.
	contested := (!fits || h.Size() > smaller.Size()) && j.hasServedRival(ctx, m, tip, larger)
	j.with(h.LogID(), func(d *docket) {
		switch o := &d.outlook; {
		case o.top.Size() != top.Size() || top.IsZero() && time.Since(o.backedAt) < backingLife:
		case !fits && (contested || h.Size() > smaller.Size()):
			o.drop()
		case !contested:
			o.place(h, link.From, larger)
		}
	})
	return nil
}

// hasServedRival reports whether the log may also prove a head that conflicts with h. Then only a poll can
// tell which it shows to everyone. A finished tile has one address for all trees, so it outweighs a partial one.
func (j *Judge) hasServedRival(ctx context.Context, m *mirror.Mirror, tip, h head.Head) bool {
	return slices.ContainsFunc(j.Opponents(entry.HeadKey(h)), func(key feed.Key) bool {
		rival, listed := j.Lookup(key)
		if record, _ := j.Feed.Get(key); record.Marks&polled != 0 && j.IsOpen(key) {
			return true
		}
		if !listed || hasTiles(h.Log()) && rival.Size() <= h.Size()-h.Size()%source.TileWidth {
			return false
		}
		link, err := m.AskBetween(ctx, tip.Tree(), rival)
		return err == nil && link.From == tip.Tree() || source.IsThrottled(err) || ctx.Err() != nil
	})
}
