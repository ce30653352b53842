package library

import (
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// A scratch is the memory of one look-up.
type scratch struct {
	// data has room for two blocks of heads that are far apart.
	data   [12 << 10]byte
	blocks [3][]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// A lead is a page here that may have the head of a query.
type lead struct {
	query    int
	log      *head.Log
	size     int64
	contents *almanac.Contents
	label    *almanac.Label
	page     almanac.Digest
	file     *file
}

// IsQuick reports whether the system has the pages in its cache, so that look-ups wait for nothing.
func (l *Library) IsQuick() bool { return l.shelf.files.IsQuick() }

// Recall answers queries. Unless the library IsQuick, one that reads a page takes some milliseconds, however soon that is done.
func (l *Library) Recall(queries []almanac.Query) {
	c := l.catalog.Load()
	if len(c.volumes) == 0 || c.Directory != l.env.Directory.Get() {
		return
	}
	leads := make([]lead, 0, 8) // on the stack
	for i := range queries {
		before := len(leads)
		leads = l.appendLeads(leads, c, i, &queries[i])
		l.putSafestFirst(leads[before:])
	}
	if len(leads) == 0 {
		return
	}
	defer l.shelf.files.Veil(len(leads))()
	s, _ := scratches.Get().(*scratch)
	defer scratches.Put(s)
	for _, at := range leads {
		q := &queries[at.query]
		if q.Entry != nil {
			continue
		}
		if excerpt, err := l.shelf.excerpt(at.file, at.size, s.data[:], s.blocks[:]); err == nil {
			q.Add(at.contents.Read(at.label, excerpt.In(q.Room), at.log.Origin, at.size), at.page)
		}
		if q.Match(c.Logs()) {
			l.recalled.Inc()
		}
	}
}

// Aim makes proofs to a pollen quick. It does so for all logs at once, so that no head makes another's answer quicker.
func (l *Library) Aim(pollen *intake.Pollen) {
	if pollen == nil || pollen.IsFull || l.aimed.Load() == pollen || l.aimed.Swap(pollen) == pollen {
		return
	}
	c := l.catalog.Load()
	for _, grain := range pollen.Grains {
		log := grain.Head.LogID()
		for _, contents := range c.volumes[log] {
			if m := l.public.Mirrors.Of(log); m != nil {
				contents.Aim(m, grain.Head.Tree())
			}
		}
	}
}

// putSafestFirst chooses between a page and the one that has replaced it, by how many neighbours have each.
func (l *Library) putSafestFirst(leads []lead) {
	if len(leads) < 2 || leads[0].contents == leads[len(leads)-1].contents {
		return
	}
	holders := func(at lead) int { return len(l.heartbeat.Holders(heartbeat.PageKey(at.page))) }
	slices.SortStableFunc(leads, func(a, b lead) int { return holders(b) - holders(a) })
}

// MayRecall reports, from memory, whether a page here is likely to have a checkpoint.
func (l *Library) MayRecall(raw []byte) bool {
	c := l.catalog.Load()
	return len(c.volumes) > 0 && len(l.appendLeads(make([]lead, 0, almanac.MaxStack), c, 0, &almanac.Query{Raw: raw})) > 0
}

// Covers reports whether a size is in a range that has pages, and all of them are here.
func (l *Library) Covers(log head.LogID, size int64) bool {
	label := l.catalog.Load().latest(log).LabelOf(size)
	return label != nil && len(label.Pages) > 0 && !slices.ContainsFunc(label.Pages, func(p almanac.Page) bool { return l.shelf.get(p.Digest) == nil })
}

func (l *Library) appendLeads(leads []lead, c *catalog, number int, q *almanac.Query) []lead {
	log, size := q.Head.Log(), q.Head.Size()
	if q.Head.IsZero() {
		origin, tree, claims := entry.Claim(q.Raw)
		claimed, listed := c.Logs().ByOrigin(string(origin))
		if !claims || !listed {
			return leads
		}
		log, size = claimed, tree.N
	}
	for _, contents := range c.volumes[log.ID()] {
		label := contents.LabelOf(size)
		if label == nil {
			continue
		}
		for _, p := range label.Pages {
			if f := l.shelf.get(p.Digest); f != nil && f.MayHave(size) {
				leads = append(leads, lead{number, log, size, contents, label, p.Digest, f})
			}
		}
	}
	return leads
}
