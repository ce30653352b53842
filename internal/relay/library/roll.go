package library

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/home"
)

// checkIn tells an auditor that this relay has its pages, and learns which others have theirs.
// At first it does so more often, since the door waits for that.
func (l *Library) checkIn(ctx context.Context) {
	for idle := time.Now(); clock.Sleep(ctx, min(time.Second+time.Since(idle)/8, almanac.CheckInPause)); {
		c := l.catalog.Load()
		if l.shelf.size() == 0 || c.Directory == nil {
			idle = time.Now()
			continue
		}
		auditors, _ := l.public.Feed.Upstream()
		for _, name := range auditors {
			if roll, err := almanac.CheckIn(ctx, l.env.Net, name, c.roster, l.hasPages.Load()); err == nil {
				l.roll.Store(roll)
				break
			}
		}
	}
}

// hasCopies reports whether enough relays, with this one, have lately had a page that is here.
// It goes by the roll alone, which no client can affect.
func (l *Library) hasCopies(c *catalog, label *almanac.Label) bool {
	roll, now, copies := l.roll.Load(), time.Now(), 1
	for _, place := range label.Holders {
		if int(place) != c.place && roll.Present(c.roster, place, now) {
			copies++
		}
	}
	return copies >= min(len(label.Holders), home.Copies+c.Sizing().F)
}
