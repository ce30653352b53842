package library

import (
	"time"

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
