package judge

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/source"
)

// A head above the tip gets its verdict only when the tip passes it, so no two that conflict are
// both called consistent. Polls come first. If they stand still, as behind a stale cache, the tip
// moves to the largest open head that the log proves to extend it.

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

// followAhead moves the tip past a checkpoint that stands still.
func (j *Judge) followAhead(ctx context.Context, log *head.Log) {
	m := j.Mirrors.Of(log.ID())
	if m == nil || !IsAsked(log) || !m.StandsStill() {
		return
	}
	h, q, found := j.largestAhead(m, log.ID())
	if !found {
		return
	}
	key, tried := entry.HeadKey(h), false
	var served head.Head
	j.with(log.ID(), func(d *docket) { served, tried, d.ahead = d.lastPoll, d.ahead == key, key })
	tip, begun := m.Tip()
	if tried && !q.isDue() || begun && j.Check(log.ID(), served.Tree()) != ledger.Consistent {
		return
	}
	asking, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	if !begun {
		// The stale checkpoint's own tiles may be gone. The next poll can cut them from these.
		_, _ = m.AskBetween(asking, served.Tree(), h)
	} else if link, err := m.AskBetween(asking, tip.Tree(), h); err == nil {
		j.UseLink(link, !j.hasServedRival(asking, m, tip, h))
	}
	if q.isDue() { // This sets the pause before the next try, or takes a head that fails out of the running.
		j.note(log, key, q, j.ask(ctx, key))
	}
}

// largestAhead finds the largest open head that polls have had time to reach, and that the log has not failed to prove.
func (j *Judge) largestAhead(m *mirror.Mirror, log head.LogID) (h head.Head, q question, found bool) {
	tip, _ := m.Tip()
	lo, hi := entry.SizePrefix(entry.KindHead, log, tip.Size()+1), kv.End(entry.Prefix(entry.KindHead, log))
	left := scannedAtOnce
	j.env.Store.ScanBack(kv.Key(kv.SpaceJudge, lo), kv.Key(kv.SpaceJudge, hi), func(key, value []byte) bool {
		if q = decodeQuestion(value); q.Failed == 0 {
			if record, held := j.Feed.Get(feed.Key(key[1:])); held && ageOf(record) >= m.Patience() {
				h, found = j.Lookup(record.Key)
			}
		}
		left--
		return !found && left > 0
	})
	return h, q, found
}

// hasServedRival reports whether the log may also prove a head that conflicts with h. Then only a poll can
// tell which it shows to everyone. A finished tile has one address for all trees, so it outweighs a partial one.
func (j *Judge) hasServedRival(ctx context.Context, m *mirror.Mirror, tip, h head.Head) bool {
	return slices.ContainsFunc(j.Opponents(entry.HeadKey(h)), func(key feed.Key) bool {
		rival, listed := j.Lookup(key)
		if !listed || hasTiles(h.Log()) && rival.Size() <= h.Size()-h.Size()%source.TileWidth {
			return false
		}
		link, err := m.AskBetween(ctx, tip.Tree(), rival)
		return err == nil && link.From == tip.Tree() || source.IsThrottled(err) || ctx.Err() != nil
	})
}
