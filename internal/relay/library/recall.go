package library

import (
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
)

// usualExcerpt has room for two blocks of heads that are far apart.
const usualExcerpt = 12 << 10

var buffers = sync.Pool{New: func() any { return new([usualExcerpt]byte) }}

// A lead is a page here that would have the head of a query.
type lead struct {
	*almanac.Query
	log      *head.Log
	size     int64
	contents *almanac.Contents
	label    *almanac.Label
	index    *almanac.Index
}

// Recall answers queries. If it reads the disk it takes some milliseconds, however quick that is.
func (l *Library) Recall(queries []almanac.Query) {
	c := l.catalog.Load()
	if len(c.volumes) == 0 || c.Directory != l.env.Directory.Get() {
		return
	}
	leads := make([]lead, 0, 8) // on the stack
	for i := range queries {
		if found, ok := l.leadFor(c, &queries[i]); ok {
			leads = append(leads, found)
		}
	}
	if len(leads) == 0 {
		return
	}
	defer l.shelf.files.Veil(len(leads))()
	buffer, _ := buffers.Get().(*[usualExcerpt]byte)
	defer buffers.Put(buffer)
	for _, at := range leads {
		if excerpt, err := l.shelf.excerpt(at.label.Digest, at.index, at.size, buffer[:]); err == nil {
			log, size, page := at.log.ID(), at.size, at.label.Digest
			at.Page = page
			at.HasCopiesSince = func(since time.Time) bool { return l.stillCounts(log, size, page, since) }
			at.OfSize, at.LacksCopies = at.contents.Read(at.label, excerpt, at.log.Origin, at.size), !l.hasCopies(c, at.label, time.Time{})
			if at.Match(c.Logs()) && !at.LacksCopies {
				l.recalled.Inc()
			}
		}
	}
}

// MayRecall reports, from memory, whether a page here is likely to have a checkpoint.
func (l *Library) MayRecall(raw []byte) bool {
	c := l.catalog.Load()
	if len(c.volumes) == 0 {
		return false
	}
	_, ok := l.leadFor(c, &almanac.Query{Raw: raw})
	return ok
}

// Covers reports whether a size is in the range of a page that is here and counts.
func (l *Library) Covers(log head.LogID, size int64) bool {
	v := l.catalog.Load().volumes[log]
	return v.IsLeased() && v.Counting(size) != nil && l.shelf.get(v.Counting(size).Digest) != nil
}

func (l *Library) leadFor(c *catalog, q *almanac.Query) (found lead, ok bool) {
	found = lead{Query: q, log: q.Head.Log(), size: q.Head.Size()}
	if q.Head.IsZero() {
		origin, tree, claims := entry.Claim(q.Raw)
		if found.log, ok = c.Logs().ByOrigin(string(origin)); !claims || !ok {
			return found, false
		}
		found.size = tree.N
	}
	v := c.volumes[found.log.ID()]
	if !v.IsLeased() {
		return found, false
	}
	if found.contents, found.label = v.Contents, v.Counting(found.size); found.label == nil {
		return found, false
	}
	p := l.shelf.get(found.label.Digest)
	if p != nil {
		found.index = p.Index
	}
	return found, p != nil && p.MayHave(found.size)
}
