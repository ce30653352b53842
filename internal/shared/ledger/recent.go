package ledger

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

const (
	// recentHeads is how many of a log's largest consistent trees are kept at hand.
	recentHeads = 16
	// A bridge can come before the mirror has reached it, and waits for that.
	maxWaitingBridges = 256
	bridgeWait        = time.Minute
)

type waitingBridge struct {
	mirror.Bridge
	since time.Time
}

func (l *Ledger) notePublic(p Public) {
	log := p.Head.LogID()
	m := l.Mirrors.Of(log)
	if m == nil {
		return
	}
	m.Keep(p.Head.Size())
	if p.Bridge != nil && l.Check(log, p.Head.Tree()) == Unresolved {
		l.GraftSoon(log, *p.Bridge)
	}
	if l.wouldBeRecent(log, p.Head.Size()) && l.Check(log, p.Head.Tree()) == Consistent {
		l.noteRecent(p.Head)
	}
}

// GraftSoon gives the mirror a public bridge, now or once it has reached it.
func (l *Ledger) GraftSoon(log head.LogID, bridge mirror.Bridge) {
	if m := l.Mirrors.Of(log); m != nil {
		l.with(log, func(page *page) {
			page.bridges = append(page.bridges[max(len(page.bridges)+1-maxWaitingBridges, 0):], waitingBridge{bridge, time.Now()})
		})
		l.graftWaiting(m, log)
	}
}

func (l *Ledger) graftWaiting(m *mirror.Mirror, log head.LogID) {
	var waiting []waitingBridge
	l.with(log, func(p *page) { waiting, p.bridges = p.bridges, nil })
	if len(waiting) == 0 {
		return
	}
	waiting = slices.DeleteFunc(waiting, func(w waitingBridge) bool { return time.Since(w.since) > bridgeWait || m.Graft(w.Bridge) })
	l.with(log, func(p *page) { p.bridges = append(waiting, p.bridges...) })
}

func (l *Ledger) grew(log head.LogID, first, last int64) {
	m := l.Mirrors.Of(log)
	// A relay's mirror can start anew on another branch, whose heads the old ones would keep out.
	if recent := l.Recent(log); len(recent) > 0 && l.Check(log, recent[len(recent)-1].Tree()) != Consistent {
		l.with(log, func(p *page) { p.recent, p.cover = nil, head.Head{} })
		first, last = 0, head.MaxTreeSize
	}
	if recent := l.Recent(log); m != nil && (len(recent) == 0 || last >= recent[0].Size()) {
		l.graftWaiting(m, log)
		l.findRecent(log, first, last)
	}
}

// LoadRecent brings Recent up to what is on disk. Run gets there only a moment after a directory has listed the log.
func (l *Ledger) LoadRecent(log head.LogID) { l.findRecent(log, 0, head.MaxTreeSize) }

// findRecent looks for the largest consistent heads among the sizes from first to last.
func (l *Ledger) findRecent(log head.LogID, first, last int64) {
	m := l.Mirrors.Of(log)
	if m == nil {
		return
	}
	tip, _ := m.Tip()
	if last = min(last, tip.Size()); first > last {
		return
	}
	const maxRead = 64 * recentHeads
	read := 0
	l.Feed.ScanBack(entry.SizePrefix(entry.KindHead, log, first), entry.SizePrefix(entry.KindHead, log, last+1), func(record feed.Record) bool {
		if size := entry.SizeOf(record.Key); l.wouldBeRecent(log, size) {
			if tree, ok := entry.TreeOf(record.Entry); ok && l.Check(log, tree) == Consistent {
				if h, ok := l.Lookup(record.Key); ok {
					l.noteRecent(h)
				}
			}
		} else if recent := l.Recent(log); len(recent) > 0 && size < recent[0].Size() {
			return false
		}
		read++
		return read < maxRead
	})
}

func placeOf(recent []head.Head, size int64) (at int, found bool) {
	return slices.BinarySearchFunc(recent, size, func(h head.Head, size int64) int { return cmp.Compare(h.Size(), size) })
}

func (l *Ledger) wouldBeRecent(log head.LogID, size int64) bool {
	recent := l.Recent(log)
	at, found := placeOf(recent, size)
	return !found && (at > 0 || len(recent) < recentHeads)
}

// noteRecent keeps the first head of each tree, since later ones may be tags.
func (l *Ledger) noteRecent(h head.Head) {
	l.with(h.LogID(), func(p *page) {
		if at, found := placeOf(p.recent, h.Size()); !found && isListed(p.logs, h) {
			p.recent = slices.Insert(slices.Clone(p.recent), at, h)
			p.recent = p.recent[max(len(p.recent)-recentHeads, 0):]
		}
	})
}

// Recent returns a log's largest public consistent heads, one for each size, the largest last.
// The caller must not change the slice.
func (l *Ledger) Recent(log head.LogID) (recent []head.Head) {
	l.with(log, func(p *page) { recent = p.recent })
	return recent
}

// Covers reports whether a public head on this node's branch has tree as a prefix.
func (l *Ledger) Covers(log head.LogID, tree head.Tree) bool {
	recent := l.Recent(log)
	return len(recent) > 0 && l.extends(recent[len(recent)-1], tree)
}

// extends checks the cover again, since a relay's mirror can start anew.
func (l *Ledger) extends(cover head.Head, tree head.Tree) bool {
	log := cover.LogID()
	return !cover.IsZero() && cover.Size() >= tree.N && l.Check(log, tree) == Consistent && l.Check(log, cover.Tree()) == Consistent
}

// Cover returns a settled head that provably has h's tree as a prefix.
func (l *Ledger) Cover(h head.Head) (head.Head, bool) {
	var cover head.Head
	var recent []head.Head
	l.with(h.LogID(), func(p *page) { cover, recent = p.cover, p.recent })
	for i := len(recent) - 1; i >= 0 && (cover.IsZero() || recent[i].Size() > cover.Size()); i-- {
		if l.Settled(recent[i]) {
			cover = recent[i]
			l.with(h.LogID(), func(p *page) { p.cover = cover })
		}
	}
	return cover, l.extends(cover, h.Tree())
}
