package library

import (
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/home"
)

// spreadTime lets every relay hear of a lack. Each then asks for the new contents when that ends.
const spreadTime = 30 * time.Second

// hasCopies reports whether a page that is here has been, after since, at as many relays as were asked to keep it.
// It goes by what every relay is told, so it shows nobody which page a client needs.
func (l *Library) hasCopies(c *catalog, label *almanac.Label, since time.Time) bool {
	return 1+l.public.Feed.Present(c.Directory, label.Holders, c.place, since) >= home.Copies+c.Sizing().F
}

// stillCounts goes by the latest contents, since a holder owes only what those say.
func (l *Library) stillCounts(log head.LogID, size int64, page almanac.Digest, since time.Time) bool {
	c := l.catalog.Load()
	if v := c.volumes[log]; v.IsLeased() {
		label := v.Counting(size)
		return label != nil && label.Digest == page && l.shelf.get(page) != nil && l.hasCopies(c, label, since)
	}
	return false
}

// tellLack keeps other relays from counting on this one until it is restored, and while a promised page is missing.
func (s *stock) tellLack(missing bool) {
	if s.wasMissing {
		s.lackEnds = time.Now().Add(spreadTime)
	}
	if s.wasMissing = missing; missing || !s.Restored() {
		s.public.Feed.LackPagesUntil(time.Now().Add(almanac.Term))
	} else {
		s.public.Feed.LackPagesUntil(s.lackEnds)
	}
}
